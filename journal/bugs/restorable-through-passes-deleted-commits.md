# `restorable_through` passed the commits of a deleted database

**Found by** one failure of `TestDamagedBackup`, which this cause fits, and reproduced by an independent tester (a model).

**How it showed.** A commit and an unconfirmed deletion of its database were not in the store, but `restorable_through` followed the clock. After the loss of the
cluster, `backup restore` returned the database without that commit.

**Cause.** A deletion clears its database's `BackupState`, and the progress ignored unfinished deletions.

**Fix.** The leader passes the last `BackupState` to the job that uploads the tombstone, with the deletion as a pending change. It bounds the progress until
that job ends. The next leader lacks the state, and reports null until it has uploaded the tombstone.

| Option that was not built | Reason |
| --- | --- |
| Null during every unfinished deletion | A fleet with a deletion every few seconds would never have a value. |
| The pending time in the deletion's record | That changes a format, so it would not apply before the finalization of an upgrade. |

**Tests.** `TestRestorableTimePrecedesAnUnfinishedDeletionAndItsPendingCommits`, and test/bugs/backup/restorable_through_passes_deleted_commits.
