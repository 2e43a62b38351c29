# A change of the store ended the history of an idle database of storage format 1

**Found by** an independent tester (a model) of the backup.

**How it showed.** A database of 540daa6 had been idle since its upgrade. After a change of the store and a copy of the history, a clone at an earlier timestamp got 400,
and `backup restore --timestamp` exited with 1.

**Cause.** Its cursor was still 0, so the new image replaced the first in the index, with a later time. `backup restore` took that second start of the chain for a rollback.

**Fix.** The new image has the same state as the first, and takes its time.

Advancing the cursor was rejected: without the copied history, `backup restore --timestamp` would take that image for the database's creation, and omit the database.

**Cost.** One read of the index for each such image.

**Tests.** `TestStoreChangeKeepsTheHistoryOfAnIdleDatabaseOfFormat1` and test/bugs/backup/store_change_loses_history_of_format_1_database.
