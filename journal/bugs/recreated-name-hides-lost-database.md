# A reused name hides a database that a recovery has lost (open)

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**How it showed.** `range recover` lost a database whose commits were uploaded, and its name was created again. `backup restore --timestamp` before the recovery omitted it, and did not list it.

**Cause.** `findDatabases` takes a later database of a name as proof that the earlier one was deleted.

**Why it stays open.** That rule keeps a deleted database from returning if the store lacks its tombstone. Take a database that was created and deleted while the survivor was down, and a copy of the
store without `deleted/` and `deletion-times/`. That copy has the same extents and the same record of the recovery as the store of a lost database, so any rule that restores one restores both.
A fix needs a record that does not depend on the absence of an object, which changes the storage format.

**Rejected.**
- Restoring the earlier database if a recorded recovery lies between the two, and it has no tombstone. The case `deleted without tombstone` of the Go test meets those conditions.
- Doing so only with `--ignore-deletions-in`. Operators pass the source's ID for other databases, and that flag does not undo the source's own deletions.

**Mitigation.** Under those conditions, the command lists the name as failed, and exits with 1.

**Cost.** It also lists a deleted database whose tombstone is missing, if the recovery of any range lies between it and the next of its name.

**Tests.** `TestRecoveryListsALostDatabaseWhoseNameWasReused`. test/bugs/backup/recreated_name_hides_lost_database is an expected failure.
