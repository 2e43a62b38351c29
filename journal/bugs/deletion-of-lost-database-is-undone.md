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

An independent tester (a model) showed the same after a recovery without a store, of which the store has no record.

**Fix.** In a cluster that has had a recovery, a new tombstone of a name without a database follows an object with the last recovery's version. It then counts, whatever its time, for each database of the name
whose last version is below both that version and its ID. The restore fails for that name until `--ignore-deletions-in`. This needs cluster version 6.

**A failed attempt.** 961d7198 took each ID in the hour above a recorded recovery's version for a later deletion. The ID of an imported predecessor can lie there, so `range recover` reported a saved database as lost.
Another tester (a model) showed that with test/bugs/backup/recovery_loses_successor_of_imported_database.

**Cost.** Three more requests for each tombstone after a recovery. A restore asks needlessly for a lost database if the tombstone of its imported predecessor reaches the store only after the recovery.

**Limits.** From reading the code: the tombstone's time still decides after a rollback, before the finalization, and directly after a recovery without the store, if the system range does not answer within a second.

**Tests.** `TestDeletionWithALateClockCoversALostDatabase`, `TestDeletionWithALateClockFollowsAnUnrecordedRecovery`, and in test/bugs/backup, late_clock_at_deletion_revives_lost_database and late_clock_after_recovery_without_store_revives_database.

## Directly after the recovery

An independent tester (a model) of the backup found this regression of the fix above.

**Cause.** The query node that writes a tombstone learned of the recovery up to a second after `range recover` had returned, and so recorded none.

**Fix.** It first fetches the settings. If that fails within a second, it lists the store's recoveries, whose records precede their effects, and requires the settings if one is above the last that it knows.

**A failed attempt.** Fetching them only for such a record missed a recovery without the store.

**Cost.** One read of the system range for each `DELETE`, or 1 s while that range is unavailable. After a recorded recovery that has failed, and until the next one, a `DELETE` gets 503 then.

**Tests.** `TestDeletionFollowsARecoveryThatTheCachedSettingsLack`, test/bugs/backup/deletion_directly_after_recovery_is_undone.

## Behind a revived predecessor

An independent tester (a model) of the backup found it, also on 063643c6.

**Cause.** A recovery without the store returned a deleted database, and lost its successor. The next `DELETE` only repeated the predecessor's tombstone, whose ID is below the successor's versions.

**Fix.** The deletion of a database that has been through a recovery also deletes its own version as an ID, as a second `DELETE` would.

**Cost.** One more key and tombstone for each such deletion.

**Test.** test/bugs/backup/deletion_of_predecessor_revives_lost_successor.

## Behind an imported database

An independent tester (a model) of the backup found it, also on 063643c6.

**Cause.** After the recovery, the name got an imported database, which was deleted before its first upload. Its ID was below the lost database's versions, and its header named no recovery, so the fix above did not apply.

**Fix.** In a range that has been through a recovery, that fix also covers each database that was imported or restored.

**Cost.** One more key and tombstone for each such deletion.

**Tests.** `TestDeletionOfAnImportedDatabaseCoversALostOne`, test/bugs/backup/deletion_of_imported_database_revives_lost_one.
