# The snapshot of a long chain gets 503

**Found by** an independent tester (a model).

**How it shows.** Every snapshot of a large, steadily written database gets 503, although the store is healthy and the backup is current.

**Cause,** as read in the code. `Reader.flushState` in `internal/backup/reader.go` passes the whole chain to `findMissingExtents` for each snapshot, and create-snapshot has `defaultTimeout`.
The chain's length has no bound but the database's size (`export.go`, `extentReplayCost`).

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/snapshot_of_long_chain_gets_503.
