# A node kept uploading to the former store

**Found by** an independent tester (a model) of the backup.

**How it showed.** A rolling change of `--backup-url` had omitted one storage node. That node uploaded its databases to the former store, and reported no lag.
Neither store was current, and `backup restore` exited with 0 from each, with stale or missing databases.

**Cause.** A node [confirmed an identity](nodes-disagree-on-the-backup-store.md) once. Only a tombstone asked the witnesses again.

**Fix.** Every 2 s, a storage node asks its witnesses for the identities that they have last read. If one other store has more of these nodes than its own,
and [at most two storage nodes lack it](partial-store-change-stops-backup.md), it revokes the confirmation. Its rounds then fail, so it reports the lag and hands over its leaderships.

Repeating the full confirmation in each round was rejected. A silent witness would delay every upload by 5 s, each witness would list the store for every node,
and one unmounted node would stop the backup while another is down.

**Cost.** Four requests per storage node every 2 s, to the five oldest nodes, and none to the store. The backup of a node's databases pauses from the revocation until the handover.
Three or more nodes [keep uploading to the former store](partial-store-change-stops-backup.md#fixed-later).

**Tests.** `TestNodeStopsUploadingToAFormerStore`, `TestOnlyAMajorityWithOneStoreRevokesAConfirmation` and test/bugs/backup/node_keeps_uploading_to_former_store.

[A replicated setting](../backup-store-setting.md) has since replaced the mechanism that `TestNodeStopsUploadingToAFormerStore` and `TestOnlyAMajorityWithOneStoreRevokesAConfirmation` tested, so those tests no longer exist.
