# The tombstone of a discarded deletion acted after the rollback

**Found by** an independent tester (a model) of storage. A cluster returned to copies of its disks from before a deletion, and the former store's tombstones were [copied](copied-objects-mix-discarded-history.md) to its new one.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A later `range recover` deleted the live database. | It applied every tombstone of its own cluster. | It ignores one if a recorded rollback lies between the deletion and the replica's last upload. That replica would otherwise have the deletion. |
| After a second deletion, `--ignore-deletions-in` returned the database. | The existing tombstone kept the discarded time. | Once the store records a rollback, each deletion of a database writes its time. The latest counts. |

**Cost.** One more listing for a tombstone that exists. Both fixes need the rollback's record, and so `--accept-old-disk`.

**Tests.** `TestRollbackDiscardsOnlyAnEarlierDeletionThatAReplicaHasOutlived`, test/bugs/backup/copied_tombstone_deletes_live_database, test/bugs/backup/copied_tombstone_hides_later_deletion.
