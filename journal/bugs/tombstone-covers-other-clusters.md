# One cluster's tombstone hid another cluster's live database

**Found by** an independent tester (a model) of the backup. After the deletion of a discarded copy, or a late tombstone of the old cluster, `backup restore` omitted the serving
cluster's database, and exited with 0. A wrong `--timestamp` could not be corrected, and a name that another database had taken counted as restored.

**Cause.** A restored database keeps its ID, and a tombstone named only that.

**Fix.** A tombstone names its cluster, and each restore records its source and target. Another cluster's tombstone is judged by two facts:

| Its cluster was restored from the source | The source has later changes | The database |
| --- | --- | --- |
| Yes | No | Stays deleted, and is listed |
| No | Yes | Returns: it is an independent copy |
| Yes | Yes | Fails, until `--ignore-deletions-in` names that cluster |
| No | No | Fails too |

Time alone was rejected, because a wrong clock would revive a database. Lineage alone revives one from a discarded attempt's backup, and omits the production database after a drill.
A tombstone of format 2 has no cluster. It counts unless the database has changes from over an hour later, and that fails.

Another tester, of disks, found that a database whose creation `range recover` had lost returned after its name was created and deleted again. It now fails if its own cluster has a later tombstone of that name, by ID and by time.

`--replace` restores an existing copy in place. It is refused after another source, since a tester of the fix saw it keep that one's revoked password. A name that another database has is listed, and fails the command.

**Tests.** `TestTombstoneCoversOnlyItsOwnCopy`, `TestDeletedNameCoversADatabaseThatARecoveryHasLost`, `TestRecoveryReplacesAWrongAttemptAndReportsConflicts`. In test/bugs/backup-leads: discarded_restore_blocks_live_database and
restarted_old_cluster_blocks_live_database.
