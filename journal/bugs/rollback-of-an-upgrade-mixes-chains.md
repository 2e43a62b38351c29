# A rolled-back upgrade left a second chain in the store

**Found by** an independent tester (a model) of the operator's tools. After an upgrade from format 1, a return to copies of the directories and another upgrade, `backup restore` lacked the commits between the upgrades.
The same tester read that a `--timestamp` before such a database's first image omitted it silently.

**Cause.** Both upgrades started a chain at cursor 0 under one cluster ID, and their versions have no order.

**Fix.** A restore discards a database's extents from before the last start of its chain, which also repairs existing stores. A tombstone from before that start fails the database until the operator decides.
A database that is older than its backup fails for an earlier timestamp.

Copies of a later format continue their chain from an old cursor, which the store cannot tell from an upload that was not recorded. A node refuses such a start if the store has seen its later writes. For one that only `--accept-old-disk` allows, the node stores its time,
and gives each of its databases a new base image. A restore discards the earlier extents above the cursor from which a database continued. A jump of the version clock was rejected, because the
discarded run's length is unknown, and a chain ID in `BackupState` would be copied with the directories.

**Open.** b8828e1 has no such check. A cluster that returns to it from copies needs an empty store or a new `prefix`. A database that only the discarded run has created still returns in a restore of the fleet.

**Tests.** internal/backup/rollback_test.go, test/bugs/operations/upgrade_rollback_mixes_backup, test/bugs/replication/accepted_old_disks_mix_backup.
