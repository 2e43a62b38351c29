# A fast clock at the deletion of an absent name failed a restore

**Found by** an independent tester (a model) of the core.

**How it showed.** A leader whose clock was 30 s ahead served the `DELETE` of an absent name, which was then created. `backup restore` omitted that database, and exited with 1.

**Cause.** Such a tombstone has the ID 0. `followsLostDatabase` ordered it with the same cluster's database by wall time alone, although the cluster had lost nothing.

**Fix.** The tombstone counts only if the cluster may have lost the database: the store records a recovery above its last version or any rollback, or it has uploads only from a former store.
In those cases a fast clock can still make the command ask for `--ignore-deletions-in`, which is the safe side.

**Tests.** `TestFastClockAtTheDeletionOfANameSparesItsNextDatabase`, `TestDeletionOfANameCoversADatabaseThatMayBeLost`, test/bugs/backup/fast_clock_at_absent_deletion_fails_restore.
