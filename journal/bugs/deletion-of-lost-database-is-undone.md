# A restore returned a lost database despite its deletion

**Found by** an independent tester (a model) of the backup.

**How it showed.** `range recover` lost a database's creation, and a `DELETE` of its name got 404. `backup restore` then created the database and exited with 0, in two situations.

## Without a store

**Cause.** On a node with `--backup-url none`, `deleteAbsentDatabase` omitted the [record with its own version](repeated-deletion-after-recovery.md), and no tombstone is made up for the ID 0.

**Fix.** It writes that record without a store too. `ListMissingTombstones` finds it once the node has one.

**Cost.** One key for each `DELETE` of a missing name in a recovered range, now also in a cluster without a store.

**Tests.** `TestDeletionWithoutAStoreOwesATombstoneAfterARecovery`, test/bugs/backup/deletion_of_lost_database_without_store_is_undone.

## With a late clock

**Cause.** A tombstone with another ID counted only if its time followed the database's last upload, since the ID of an imported database has no order with the versions.

**Fix.** It also counts, whatever its time, if its ID is among the versions since a recorded recovery that may have lost the database. The restore then fails for that name until `--ignore-deletions-in`.

**Cost.** The ID of a deleted imported database can be among those versions by chance. The restore then asks needlessly for a successor of that name which changed shortly before a recovery of another range, and never since.

**Rejected.** No upper bound for the ID: `TestDeletedNameCoversADatabaseThatARecoveryHasLost` showed that needless question for every imported ID above the recovery's version.

**Limits.** From reading the code: the tombstone's time still decides after a rollback. The upper bound assumes that the clock of the restore is less than an hour behind that of the recovery.

**Tests.** `TestDeletionWithALateClockCoversALostDatabase`, test/bugs/backup/late_clock_at_deletion_revives_lost_database.

## With both

**How it showed.** After a recovery without a store, and with a clock 2 minutes late at the `DELETE`, `backup restore` created the lost database and exited with 0.

**Cause.** The store had no record of that recovery, so only the wall time decided.

**Fix.** If the store lacks the record of the cluster's last recovery, and the name has no database, a tombstone follows an object with that recovery's version. It then counts for each database of the name
whose last version is below both that version and its ID. No clock takes part. This needs cluster version 6.

**Cost.** In a cluster that has had a recovery, each tombstone takes one more listing, and one more object if the record is missing. A restore can ask needlessly for a lost database whose imported predecessor gets its tombstone again.

**Limit,** as read in the code. The time decides before the finalization, and if the writer's settings do not have the recovery yet.

**Tests.** `TestDeletionWithALateClockFollowsAnUnrecordedRecovery`, test/bugs/backup/late_clock_after_recovery_without_store_revives_database.
