# An outdated version in the store confirmed a rolled-back volume

**Found by** an independent tester (a model).

**How it showed.** One node was down and the backup store unreachable while the other two committed 100 rows. All failed, the volume of one was rolled back in place, and the store returned.
That node and the lagging one served the table without the rows.

**Cause.** Any version of an earlier start that the disk contains was a [confirmation](old-disk-votes.md#the-other-promise-is-now-kept). A node goes on acknowledging
writes while a confirmer is cut off, and neither the confirmer nor the rolled-back disk knows that. The same holds for a running peer, a witness and a query node.

**Fix.** A confirmation counts only if the filesystem has stayed mounted since the log was last known to be complete, because a volume cannot be rolled back under a mounted
filesystem. The kernel's state is what a rollback does not restore. The file `raftlog/mount` holds a hash of the boot ID and of the inode number of the filesystem's directory in `/sys/fs`,
which is new at each mount and equal in all containers. Without that directory, the unique mount ID of Linux 6.8 takes its place. After any other start, the node waits for a peer
of every majority, and obeys their log reports even if they fail again. It saves the new ID once it has caught up. 063643c6 ignores the file, so no cluster version is needed.

**A fault of the first version,** found by `TestLargeDatabase`. A node does not wait for a peer whose address another node has taken, but only gossip's memory knew that. A node that rebooted
during the rebuild of a replaced disk waited without end. The node record now has each peer's last address, and whether it was replaced (`TestReplacedPeerIsRecognizedAfterGossipHasForgottenIt`).

**Rejected.**
- Bounding the age of a version. The rolled-back disk equals one that has lost power at the time of the snapshot.
- A final version at a clean stop. The next start would have to revoke it everywhere before it serves, and so could not serve without the store.
- Always waiting. A crash or an upgrade of one process beside a failed machine would need an operator.

**Cost.** After a reboot or a remount, a node with a silent peer serves no range until that peer returns, or until a start with `--accept-old-disk`. The ranges that the two share
are unavailable meanwhile. That includes a power failure from which one machine does not return, with or without a store. The same holds
for every start on ZFS, NFS, FUSE or another system than Linux.

**What remains.** A resumed virtual machine keeps its mounts, and stays undetected until a witness answers. A directory that only earlier releases have written has no mount ID, and
a confirmation suffices for it, as it did there. The first version of the fix made it wait, which left a cluster that was upgraded beside a failed node without a majority
(test/bugs/backup/recover_from_unupgraded_survivor_uses_sealed_store).

**Tests.** `TestOutdatedVersionConfirmsNoRemountedVolume`, `TestRemountedVolumeObeysAPeerThatFailsAgain`, `TestConfirmedDiskOfAnEarlierReleaseServesBesideASilentPeer`, `TestOnlyTheLastMountIDIsSaved`, and
test/bugs/replication/outdated_store_confirms_old_volume, which remounts ext4 on a loop device. XFS, Btrfs and overlays were not tried.

**A fault of the second version,** found by an independent tester (a model). A node that a reboot had given a silent peer's address took itself for that peer's successor, stopped waiting, and lost 100 acknowledged rows.
The local node is now no successor (test/bugs/replication/restored_volume_takes_address_of_peer).

**Faults of the third version,** of which an independent tester (a model) found the first two. The others came from reading the code.

| Fault | Fix |
| --- | --- |
| All nodes rebooted, one with an empty disk. It needed an ID from the system range, which waited for a successor with an ID (test/bugs/replication/reboot_beside_empty_disk_stops_cluster). | A waiting node asks a silent peer's address for its node ID. An empty node there is a *presumed* successor. |
| A peer that failed before the upgrade had no recorded address (test/bugs/replication/peer_replaced_after_upgrade_is_awaited). | Any new node is its presumed successor, as is an empty node at a join address. |
| A node of another replica group that a reboot had moved to the peer's address counted as its successor. | A successor must be in its first start, so it has joined at that address. That replaces the two special cases for moved nodes. |
| A node waited for a peer that had been drained and stopped while the node was down (test/bugs/replication/rebooted_node_awaits_drained_peer). | It suffices to hear the voters of newer descriptors that cover the replica's keys, if another voter has applied each. |

A presumed successor ends only the wait of a confirmed disk, which 063643c6 served without any successor. A rolled-back volume with an outdated confirmation still votes if an empty node runs at the intact peer's address:
two of three disks have then lost the commits, as far as any node can tell. No message changes.
The tests are `TestOnlyANewNodeReplacesAPeer`, `TestPresumedReplacementEndsTheWaitOnlyOfAConfirmedDisk` and `TestRemountedVolumeDoesNotWaitForARemovedPeer`.

## A successor that has restarted

An independent tester (a model) found that a node which saw a successor only after that one's restart waited without end (test/bugs/replication/rebooted_node_awaits_restarted_successor).
Seed 314 of `TestLargeDatabase` showed in 5 of 13 runs that a rebooted successor also waited for its own predecessor.

**Attempt, undone.** b6a51776 counted any node that has kept the address at which it joined. Another tester lost commits with it: such a node can have joined before the peer moved to that address
(test/bugs/replication/returning_node_counts_as_successor).

**Second attempt, undone.** 90754ce4 also required an ID above the last that had been allocated when the peer's last start was seen. A third tester lost commits with it: the peer had moved, the new node had joined
at its former address, and the volume was rolled back to before the move (test/bugs/replication/restarted_node_at_former_address_counts_as_successor). A rolled-back record cannot tell that from a replacement.

**Fix.** From cluster version 6, a node adopts a live peer's record of the replacement, unless it has seen a later start of the replaced node. The local node counts in its first start like any other, because it has then joined at its address.

**Cost.** The wait remains if no live peer saw the successor's first start, as when both other voters were down then, and before the finalization. It is the safe side of that ambiguity, and `--accept-old-disk` ends it.

**Tests.** The two cases of lost commits, `TestRebootedNodeLearnsOfASuccessorFromAPeer`, and internal/storage/replaced_peers_test.go.

## Open

That wait is a regression from 063643c6 in availability. `TestOpenBugRebootedNodesAwaitAnUnseenSuccessor` shows it in about half of its seeds.
test/bugs/replication/rebooted_node_awaits_restarted_successor failed in one of two runs, and is an expected failure. The cause of that run was not examined.
