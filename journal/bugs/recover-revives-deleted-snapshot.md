# `range recover` revives a deleted snapshot

**Found by** an independent tester (a model).

**How it shows.** `range recover` restores a database from the backup, and brings back a snapshot whose deletion that backup has.

**Cause.** `attempt.recreateDatabase` in `internal/storage/concurrency/forced_recovery.go` calls `deleteAllSnapshots` before `writeContentLocked`, whose
`selectIncarnation` resets the writer. That discards the range deletion, so the survivor's snapshots stay beside those of the backup.

**Fix.** The range deletion follows the content, and precedes the snapshots of the backup.

**Tests.** `TestRecreatedDatabaseHasOnlyTheSnapshotsOfTheBackup`, test/bugs/operations/recover_revives_deleted_snapshot.
