# A database without a first image has no position in the backup

**Found by** an independent tester (a model).

**How it showed.** For a clone whose first image was overdue:

- If a deleted database had had its name, `backup restore`, `backup verify` and `range recover` omitted it, and exited with 0.
- `backup restore --timestamp` with a time before its creation exited with 1.
- After `range recover` had lost it, `backup verify` kept exiting with 1, also after a deletion of its name.

**Cause.** The manifest's record had a version but no time, and readers derived everything from extents. The database therefore seemed older than the store, every tombstone and every timestamp.

**Fix.** The record has the time of the oldest pending change, and `markUnsaved` gives the database that position among the databases, tombstones and rollbacks of its name. A later deletion of the name after
a forced recovery counts as its own. The undated records of 063643c6 also follow the earlier databases of their name, but still fail an earlier timestamp and outlast such a deletion until their log expires.

063643c6 would show the last two symptoms for the records that rounds write. Those are now upload records without an extent, which it ignores, so they need no cluster version.

**Sibling.** If the survivor still had the previous database of the name, and its tombstone was not uploaded, the new order left that outdated database serving without a report. `range recover` now suspends it
(`TestRecoverySuspendsOnlyThePredecessorOfAnUnsavedDatabase`, test/bugs/backup/recovery_keeps_outdated_predecessor_of_clone).

**Failed attempt.** A creation was first recognized by a pending version that equals the ID. The ID of a large clone is the earlier version of its load.

**Limit.** A database of storage format 1 that has a schema change before its first image counts as created by its first change.

**Cost.** One integer per record of a database with pending changes.

**Tests.** `TestUnsavedDatabaseIsTheLastOfItsNameFromItsCreation`, `TestUnsavedImportIsOlderThanItsPendingChange`, `TestDeletionOfItsNameEndsALostUnsavedDatabase`, `TestUnsavedDatabaseFollowsTheDatabasesBeforeARollback`,
and in test/bugs/backup restore_omits_clone_with_reused_name, recovery_omits_lost_clone_with_reused_name, timestamp_restore_fails_for_later_clone and verify_fails_for_lost_clone.

## The recovered predecessor

An independent tester (a model) found that `backup restore --timestamp` within the lost clone's life exited with 0, and created the predecessor that the recovery had suspended.

**Cause.** The predecessor's image after the recovery made it the last database of the name, and its earlier extents covered the timestamp. `findLostDatabase` considered a lost database only if the last one did not exist yet.

**Fix.** It also selects a lost database that existed at the timestamp and is newer than the last one's image of that time. The restore then names the clone as failed.

**Tests.** `TestRecoveredPredecessorDoesNotReplaceALostUnsavedDatabase`, test/bugs/backup/timestamp_restore_returns_predecessor_of_lost_clone.
