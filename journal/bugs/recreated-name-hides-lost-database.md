# A reused name hides a database that a recovery has lost

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**How it showed.** `range recover` lost a database whose commits were uploaded, and its name was created again. `backup restore --timestamp` before the recovery omitted it, and did not list it.

**Cause.** The restore took a later database of a name as proof that the earlier one was deleted.

**Why it needed another format.** That rule kept a deleted database from returning if the store lacks its tombstone. Take a database that was created and deleted while the survivor was down, and a copy of the
store without `deleted/` and `deletion-times/`. That copy has the same extents and the same record of the recovery as the store of a lost database, so any rule that restores one restores both.

**Rejected.**
- Restoring the earlier database if a recorded recovery lies between the two, and it has no tombstone. The case `deleted without tombstone` of the Go test meets those conditions.
- Doing so only with `--ignore-deletions-in`. Operators pass the source's ID for other databases, and that flag does not undo the source's own deletions.

**Fix.** [The manifest](../backup-manifests.md) records each deletion, and shows whether it is complete. If it is, and has no deletion of the earlier database, the restore returns that one.
With a gap in the manifest, or in a store of format 3, it still lists the name as failed.

**Tests.** `TestRestoreReturnsALostDatabaseWhoseNameWasReused`, and test/bugs/backup/recreated_name_hides_lost_database.
