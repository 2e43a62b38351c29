# A rolled-back upgrade left a second chain in the store

**Found by** an independent tester (a model) of the operator's tools. After an upgrade from format 1, a return to copies of the directories and another upgrade, `backup restore` lacked the commits between the upgrades.
The same tester read that a `--timestamp` before such a database's first image omitted it silently.

**Cause.** Both upgrades started a chain at cursor 0 under one cluster ID, and their versions have no order.

**Fix.** A restore discards a database's extents from before the last start of its chain, which also repairs existing stores. A tombstone from before that start fails the database until the operator decides.
A database that is older than its backup fails for an earlier timestamp.

**Open.** Copies of all directories from format 2 or later continue their chain from an old cursor. The store cannot show that: a database that changed only in the discarded attempt looks the same as one whose last
upload was not recorded. A chain ID in `BackupState` would be copied with the directories. So such a rollback needs an empty store or a new `prefix`, as docs/backup.md says.

**Tests.** `TestRecoveryUsesOnlyTheChainOfTheLastUpgrade`, test/bugs/round-two/upgrade_rollback_mixes_backup.
