# A recovery without a backup store served a deleted database

**Found by** independent testers (models) of the backup, also on 063643c6.

**How it showed.** The survivor had missed a deletion, and had no store during `range recover`. The command exited with 0 and listed nothing, and the database served its rows.
deploy/environment shipped without a store, which gave one log line and no alert. If the cluster did have a store, `backup restore` later omitted that database with all its new commits.

**Cause.** Only the lost replicas and the store's tombstones record a deletion. A node without a store took the absence of tombstones for the absence of deletions.

**Fix.**

| Situation | Now |
| --- | --- |
| A storage node off loopback has no `--backup-url` | It refuses to start. `none` is the explicit choice, and raises `BackupDisabled`. |
| The cluster has a store, and a node of the plan ignores it | The recovery is refused. The coordinator checks again before the steps, since a node can restart with other flags. |
| No survivor has a store | Every recovered database is suspended and listed, and the command exits with 1. |

A plain refusal would leave no way to recover after the loss of both the store and a majority, because `backup set-store` needs the system range. `--backup-store-lost` selects the third row for that case.
No message between nodes changes, so this needs no cluster version. A coordinator or a query node of 83917fea behaves as before.

**Rejected.** Making a restore ask the operator about a change that is later than the tombstone failed `TestTombstoneCoversOnlyItsOwnCopy` and `TestDeletionWithALateClockFollowsAnAbandonedStore`:
a late clock then puts ordinary deletions in doubt. Deleting the database when the store returns would destroy commits that were acknowledged meanwhile.

**Limit.** An operator who declares the store lost, ends the suspension of a deleted database, and then returns to that store, gets no restore of that database. The manual says to abandon the store.

**Tests.** test/bugs/backup/recovery_without_store_serves_deleted_database, `TestPlanNeedsTheBackupStoreOnAllItsNodesOrOnNone`, `TestStorageNodeOffLoopbackNeedsABackupURL` and deploy/alerts_test.yml.
