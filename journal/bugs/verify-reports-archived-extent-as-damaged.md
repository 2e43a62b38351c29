# `backup verify` reports an archived extent as damaged

**Found by** an independent tester (a model).

**How it shows.** `backup verify` reports damaged objects and lost history in an intact store, after retention has archived an extent.

**Cause,** as read in the code. The manifest log with the removal records expires before the older log with the upload records. `databaseGroup.listNeededExtents` in
`internal/backup/verification.go` omits only the expired extents, so it keeps both the deleted original and the copy of a needed one.

**Fix.** The verification omits an extent whose object is from before the window, if a later archive has the same extent.

**Tests.** `TestVerificationIgnoresTheOriginalOfAnArchivedExtent`, test/bugs/backup/verify_reports_archived_extent_as_damaged and test/bugs/backup/verify_reports_damage_after_recovery.
