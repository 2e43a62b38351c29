# A slow restore loses its imported snapshots

**Found by** an independent tester (a model).

**How it shows.** A `backup restore` that outlasts the new cluster's restore window exits with 0, but the collector has deleted the snapshots that it lists.

**Cause,** as read in the code. `restoreRun.importSnapshots` in `internal/backup/snapshot_import.go` uses `Config.startArchive`, which schedules that review. Unlike an upload
(`Config.getUploadTimeout`), `restoreRun.restoreDatabase` in `cluster_restore.go` has no timeout, and does not check the archive again.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/slow_restore_loses_imported_snapshots.
