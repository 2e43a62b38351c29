# An old drill's tombstone fails the restore

**Found by** an independent tester (a model).

**How it shows.** A drill's tombstone makes `backup restore` refuse a live database that was changed after it, once retention has left only a base image.

**Cause,** as read in the code. `storedDatabase.addEntry` in `internal/backup/stored_database.go` derives `lastChangeTime` only from extents with changes. It stays zero when the chain is one
base image, so `ClusterRestore.judgeTombstone` in `tombstones.go` returns `verdictContested`.

**Fix.** An empty change follows an image that only shortens replays, if nothing else is pending. Its extent stays with the image, and dates the changes that retention removes.

**Rejected.** Counting the time of every image: one for a new store or a repair proves no change. Keeping the last extent of changes: that would keep deleted rows beyond the window.

**Cost.** One more small extent per such image. For a large database, its time is that of the image's end, some minutes after the last change.

**Limit.** The operator still decides with `--ignore-deletions-in` if 063643c6 has written the last image, or if that is for an abandoned store or a repair.

**Tests.** `TestChangeAfterADeletionElsewhereCountsAfterItsRetention`, test/bugs/backup/old_drill_tombstone_fails_restore.
