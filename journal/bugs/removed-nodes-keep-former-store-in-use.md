# Removed nodes kept a former backup store in use

**Found by** an independent tester (a model) of the [fix of a partial change](partial-store-change-stops-backup.md).

**How it showed.** Two of five storage nodes had been drained and stopped. A change of `--backup-url` then omitted one of the other three, which kept uploading to the former store.

**Cause.** A node gives up its store once at most two storage nodes lack the new one. That count included removed nodes, which gossip lists for a day.

**Fix.** Nodes that are down and drained, retired or replaced do not count. It has no cost.

**Test.** test/bugs/backup/removed_nodes_keep_former_store_in_use.
