# A restore of the fleet created a database whose deletion was confirmed

**Found by** independent testers (models) of the backup. A repeated `backup restore` created databases that were deleted while it ran, or whose tombstones were in the
new cluster's other store. A `DELETE` that reached the new cluster before its database got 404, and the database then appeared.

**Cause.** Only the command checked for deletions: once, in one store. The deletion of a missing name left no trace.

**Fix.** The home range keeps the ID of every deleted database, and refuses its creation in the command's own log order. The first `DELETE` of a name that the cluster has never had
stores the ID 0, which stands for any database of that name from a backup, and uploads its tombstone. Checking the tombstone before each import was rejected: it only narrows the
race, and needs a store.

`GET` cannot do the same, since apps read names during a restore. Its 404 confirms only a deletion that the same cluster has received.

**Cost.** One key per deletion, for good. The first `DELETE` of an unknown name writes to the store, and gets 503 in an outage.

**Tests.** `TestDeletionDuringARecoveryIsFinal`, `TestDeletionOfAMissingNameOutlastsItsCluster`. In test/bugs: backup/repeated_restore_revives_deleted_database,
backup/other_store_revives_deleted_database and backup/empty_cluster_confirms_deletion.
