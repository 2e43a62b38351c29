# A restore with `--target-backup-url` ignores a change of the store

**Found by** an independent tester (a model).

**How it shows.** `backup restore --target-backup-url` writes snapshots to the sealed former store after a `backup set-store`, and exits with 0.

**Cause.** `restoreBackupCommand.openTargetStore` in `cmd/baltradb/backup.go` returns a plain Store for that flag, and checks it once. Only the default follows the
cluster's setting, and confirms the epoch after each write.

**Fix.** The flag only replaces the URL that the setting has at the start (`ClusterStore.MakeAliasedStore`). Each write confirms the epoch, and a later store is reached by the URL of the nodes.

**Cost.** If this machine cannot reach the later store, the remaining databases with snapshots fail, and the command must be repeated with another URL.

**Tests.** `TestRestoreThroughAnAliasFollowsAChangeOfTheStore`, test/bugs/backup/target_url_restore_loses_snapshots_in_store_change.
