# A snapshot in an empty mount point was lost at the mount

**Found by** an independent tester (a model) of the backup. All nodes restarted while the backup directory was not mounted. A snapshot got 201, and after the mount its clone got 503 for good.

**Cause.** The nodes agreed on the empty directory, so it counted as an emptied store. Its content cannot tell the two apart.

**Fix.** Snapshots, restores in place and deletions are acknowledged only in a directory with the marker `clusters/ID/confirmed`. Each storage node saves the path of its last such directory, with
the inode numbers of it and of its parent. It writes the marker if the path is new, if those numbers are the same, or if the parent is the same and a node had to create the directory. Otherwise only the
operator does. A copy of the store and a returning volume have the marker already. Uploads continue without it, so a replaced disk gets a backup at once.

Rejected without an attempt:

- Uploading the snapshot again after the mount. Its changes expire after 10 minutes, and the hidden files cannot be opened after a restart.
- Comparing device numbers. They can change at each mount, and are the same for a bind mount.

A first version failed a tombstone's upload in such a directory. The lag then never ended, which test/bugs/backup/returned_store_revives_database waits for. Now the tombstone is written, and the deletion stays unconfirmed.

**Cost.** A new directory in place of the old one needs one `touch`. A refusal takes 10 s, the time that nodes get to confirm an emptied store. Three `stat` calls per round.

**Limit.** Nodes that have never used the path confirm whatever they find there, unless [a live one has](original-below-a-mounted-copy-is-confirmed.md). So the first start of a cluster, or the first after an upgrade from storage format 2, needs the mount.

**Tests.** internal/backup/directory_confirmation_test.go, test/bugs/backup/snapshot_on_mount_point_is_lost.
