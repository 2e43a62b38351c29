# One cluster's tombstone hid another cluster's live database

**Found by** an independent tester (a model) of the backup. After the deletion of a discarded copy, or a late tombstone of the old cluster, `backup restore` omitted the serving
cluster's database, and exited with 0. A wrong `--timestamp` could not be corrected, and a name that another database had taken counted as restored.

**Cause.** A restored database keeps its ID, and a tombstone named only that.

**Fix.** A tombstone names its cluster, and each restore records its source and target. Another cluster's tombstone is judged by two facts:

| Its cluster was restored from the source | The source has later changes | The database |
| --- | --- | --- |
| Yes | No | Stays deleted, and is listed |
| No | Yes | Returns if it has such changes itself, and otherwise fails too |
| Yes | Yes | Fails, until `--ignore-deletions-in` names that cluster |
| No | No | Fails too |

The first version returned it after a change of *any* database of the source. So the backup of a drill that kept running returned, without a message, each database that production had deleted since.

b8828e1 promised that no cluster's backup returns a database with a tombstone. That holds again, unless the operator overrides it, except for a copy with commits from after the deletion. Keeping it there loses data:
in both scripts below, the serving cluster acknowledges commits and a snapshot after another cluster has deleted its own copy, and their only record is the backup that the promise would make unreadable. The second
needs no mistake by the operator, only an old machine that boots. Nobody has asked to delete those commits, and the cluster that holds them answers `GET` with 200.

Time alone was rejected, because a wrong clock would revive a database. Lineage alone revives one from a discarded attempt's backup, and omits the production database after a drill.
A tombstone of format 2 has no cluster. It counts unless the database has changes from over an hour later, and that fails.

Another tester, of disks, found that a database whose creation `range recover` had lost returned after its name was created and deleted again. It now fails if its own cluster has a later tombstone of that name, by ID and by time.

`--replace` restores an existing copy in place. It is refused after another source, since a tester of the fix saw it keep that one's revoked password. A name that another database has is listed, and fails the command.

**Tests.** `TestTombstoneCoversOnlyItsOwnCopy`, `TestOnlyItsOwnChangesReturnACopyOfADeletedDatabase`, `TestDeletedNameCoversADatabaseThatARecoveryHasLost`, `TestRecoveryReplacesAWrongAttemptAndReportsConflicts`. In test/bugs/backup: discarded_restore_blocks_live_database and
restarted_old_cluster_blocks_live_database.
