# Imported snapshots stalled a recovery

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `backup restore` of a database with 5,000 to 10,000 snapshots, `range recover` and `backup verify` took 15 to 70 s in place of 1 s.

**Cause.** `listExtents` decoded all snapshots of a database for each of its imported extents.

**Fix.** It decodes them once.

**Tests.** `TestListExtentsDecodesImportedSnapshotsOnce`, test/bugs/backup/imported_snapshots_stall_recovery.
