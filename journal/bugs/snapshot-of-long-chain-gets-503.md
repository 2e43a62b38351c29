# The snapshot of a long chain gets 503

**Found by** an independent tester (a model).

**How it shows.** Every snapshot of a large, steadily written database gets 503, although the store is healthy and the backup is current.

**Cause,** as read in the code. `Reader.flushState` in `internal/backup/reader.go` passes the whole chain to `findMissingExtents` for each snapshot, and create-snapshot has `defaultTimeout`.
The chain's length has no bound but the database's size (`export.go`, `extentReplayCost`).

**Fix.** The 30 s cover only the snapshot's record and its upload. The check of the chain has the hour of a restore, and makes 256 requests at a time.

**Rejected.** Checking only the newest extents, or remembering earlier checks: a snapshot would then be acknowledged although the store has lost one of its objects.

**Cost.** A snapshot still takes one round trip per 256 extents since the last image, and checks the store's identity once more.

**Tests.** `TestSnapshotTimeoutCoversItsUploadButNotTheCheckOfItsChain`, test/bugs/backup/snapshot_of_long_chain_gets_503.
