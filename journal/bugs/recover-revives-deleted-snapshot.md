# `range recover` revives a deleted snapshot

**Found by** an independent tester (a model).

**How it shows.** `range recover` restores a database from the backup, and brings back a snapshot whose deletion that backup has.

**Cause,** as read in the code. `attempt.recreateDatabase` in `internal/storage/concurrency/forced_recovery.go` calls `deleteAllSnapshots` before `writeContentLocked`, whose
`selectIncarnation` resets the writer. That discards the range deletion, so the survivor's snapshots stay beside those of the backup.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/recover_revives_deleted_snapshot.
