# A recovery without a restore marked no gap

**Found by** an independent tester (a model).

**How it showed.** After `range recover --skip-restore` of a range other than home, a block counted 60 and then 48 rows, and committed. New snapshots and `backup restore` had the discarded commits again.

**Cause.** The [recovery plan](../recovery-plan.md) restores a split database, and dropped the [request to its home range](open-block-survives-recovery.md). The test had been changed to the restoring path, and so passed.

**Fix.** A suspension sends that request, which ends the open transactions and starts a base image.

**Tests.** In test/bugs: backup/recovery_without_restore_keeps_lost_commits and replication/open_block_survives_recovery_without_restore.
