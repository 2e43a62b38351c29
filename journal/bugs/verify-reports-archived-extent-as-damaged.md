# `backup verify` reports an archived extent as damaged

**Found by** an independent tester (a model).

**How it shows.** `backup verify` reports damaged objects and lost history in an intact store, after retention has archived an extent.

**Cause,** as read in the code. The manifest log with the removal records expires before the older log with the upload records. `databaseGroup.listNeededExtents` in
`internal/backup/verification.go` omits only the expired extents, so it keeps both the deleted original and the copy of a needed one.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/verify_reports_archived_extent_as_damaged.
