# An old drill's tombstone fails the restore

**Found by** an independent tester (a model).

**How it shows.** A drill's tombstone makes `backup restore` refuse a live database that was changed after it, once retention has left only a base image.

**Cause,** as read in the code. `storedDatabase.addEntry` in `internal/backup/stored_database.go` derives `lastChangeTime` only from extents with changes. It stays zero when the chain is one
base image, so `ClusterRestore.judgeTombstone` in `tombstones.go` returns `verdictContested`.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/old_drill_tombstone_fails_restore.
