# A slow restore loses its imported snapshots

**Found by** an independent tester (a model).

**How it shows.** A `backup restore` that outlasts the new cluster's restore window exits with 0, but the collector has deleted the snapshots that it lists.

**Cause.** `restoreRun.importSnapshots` in `internal/backup/snapshot_import.go` uses `Config.startArchive`, which schedules that review. Unlike an upload
(`Config.getUploadTimeout`), `restoreRun.restoreDatabase` in `cluster_restore.go` has no timeout, and does not check the archive again.

**Fix.** The first review of an import's archive is due after at least 7 days, whatever the window. A failed import schedules the ordinary one. After the creation, the command
looks for the archive, and reports its snapshots as lost if it is missing.

**Cost.** The archive of a killed command stays for 7 days, also with a shorter window.

**Tests.** `TestRestoreThatOutlastsTheWindowKeepsOrReportsItsSnapshots`, test/bugs/backup/slow_restore_loses_imported_snapshots.
