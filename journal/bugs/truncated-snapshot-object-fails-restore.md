# A truncated object of a snapshot fails the restore

**Found by** an independent tester (a model).

**How it shows.** A truncated object that only an old snapshot needs makes `backup restore` omit the whole database, although `backup verify` exits with 0.

**Cause,** as read in the code. `Store.readKeyRange` in `internal/backup/store.go` returns `io.EOF` or `io.ErrUnexpectedEOF` for a short object. `isDamagedObject` in `verification.go`
accepts neither, so `restoreRun.importSnapshots` in `snapshot_import.go` fails the database instead of dropping the snapshot.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/truncated_snapshot_object_fails_restore.
