# Three nodes with another store stopped the uploads of all others

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** A rolling restart had given another `--backup-url` to the three oldest of nine storage nodes. The other six stopped uploading, and kept their leaderships.
Neither store had the 20 s old commits of 15 to 18 of 24 databases.

**Cause.** [An earlier fix](node-keeps-uploading-to-former-store.md) revoked a node's confirmation on a majority of its four witnesses. Only a minority hands over its leaderships, and only to a node with a replica.

**Fix.** A node whose witnesses have another store asks all storage nodes. It revokes its confirmation only if at most two, itself included, lack that store or are down. Every range then has a replica on a node with that store.

**Cost.** During that part of a change, each node with the former store sends a request to every storage node every 2 s. The earlier fix no longer covers three or more nodes.

**Tests.** `TestConfirmationIsRevokedOnlyIfEveryRangeHasAReplicaWithTheOtherStore`, test/bugs/backup/partial_store_change_stops_backup.

## Fixed later

The following stayed open until [a replicated setting](../backup-store-setting.md) replaced the voting on stores.

These cases in test/bugs/backup were expected failures.

**store_change_of_newest_nodes_stops_backup.** The six newest of nine nodes have the new store. Their witnesses do not confirm it, and they are too many to hand over their leaderships. b8828e1 passes this case.
A failed attempt also confirmed the store of most storage nodes, and refused a tombstone while another store could have most nodes. It passed this case, but not one with five of ten nodes.
An independent tester (a model) of the attempt showed three worse bugs, so it was undone: acknowledged deletions returned once a drain had changed the majority, and a missing mount on most nodes
stopped the backup without any lag, or left a gap in its history. deletion_after_drain_during_store_change_returns, added_nodes_upload_to_mount_point and mount_point_of_majority_loses_history guard against those.
By the code, a node with the former store is in the same state after a restart, if most of its witnesses have the new one.

**three_nodes_keep_former_store.** Three of seven nodes upload to the former store, and report no lag. `backup restore` of the new store exits with 0 without their databases.
Stopping these uploads was tried, and is the bug above.

[A replicated setting](../backup-store-setting.md) has since replaced the mechanism that `TestConfirmationIsRevokedOnlyIfEveryRangeHasAReplicaWithTheOtherStore` tested, so that test no longer exists.
