# A restore with `--target-backup-url` ignores a change of the store

**Found by** an independent tester (a model).

**How it shows.** `backup restore --target-backup-url` writes snapshots to the sealed former store after a `backup set-store`, and exits with 0.

**Cause,** as read in the code. `restoreBackupCommand.openTargetStore` in `cmd/baltradb/backup.go` returns a plain Store for that flag, and checks it once. Only the default follows the
cluster's setting, and confirms the epoch after each write.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/target_url_restore_loses_snapshots_in_store_change.
