# A snapshot of a former store got 503 for good

**Found by** an independent tester (a model) of the operator's tools. After a change of `--backup-url`, the restore of an earlier snapshot got "the outcome is unknown: the backup is unavailable" from a healthy store.

**Cause.** The index keeps the former store's extents, and a missing object counted as an outage.

**Fix.** If the index still names the object, and the store is the cluster's confirmed one, the request gets 400 with the remedy: copy the former store's objects. The snapshot stays listed, since it is whole again then.
The cluster cannot copy them itself, because it no longer has the former URL.

The same tester saw a `DELETE` just after a restart get the advice to check `--backup-url`. If no node disagrees, the error now says that none can confirm the store yet.

**Tests.** `TestSnapshotOfAFormerStoreIsRefusedUntilItsObjectsAreCopied`, test/bugs/backup/snapshot_of_former_store_gets_503.
