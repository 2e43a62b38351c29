# An upgrade accepts an empty mount point as its store

**Found by** reading the code, and reproduced by an independent tester (a model).

**How it showed.** Three of six storage nodes had run 808e25a9 without `--backup-url`. After the upgrade, the store's volume was not mounted, and one of them led the system range.
A snapshot got 201 on the empty mount point, whose files a later mount would hide.

**Cause.** Only the system range's leader checks the directory, against its own node record and replicas. With neither a recorded path nor an uploaded replica, it initializes a new store there.

**Fix.** Before it initializes an empty directory, the leader asks every node of the stored layout for the path in its node record. It refuses the directory while a node has used it or does not answer.
That replaces the inference from the leader's own replicas. Gossip cannot list the nodes, since it does not know those that have been down since the start.

**Rejected.** Refusing every empty directory in an upgraded cluster is simpler, but the documented rollback of an upgrade starts all nodes with an empty store.

**Tests.** test/bugs/backup/upgrade_accepts_mount_point.
