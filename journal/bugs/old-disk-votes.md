# An old disk voted

**Found by** an independent tester (a model) of replication. Node R is restored from a copy, node L was down, and only node A has the last commits.
R and L elected a leader, and acknowledged rows were lost. With A running, that happened in 3 of 8 attempts; with A down, always.

**Cause.** The only evidence was the disk version that peers remember. It is up to 1.3 s old, the wait for it ended after 1 s, and a
version from more than 64 starts ago was accepted unchecked.

**Fix.** Each kind of evidence that exists is now used before the first vote.

| Evidence | Covers | Effect |
| --- | --- | --- |
| Each live peer reports the term and the end of its logs | Every old disk whose intact peer is reachable, whatever that peer remembers | R helps to elect no log behind the report, and adopts the term. With three replicas A can win instead, so no range becomes unavailable. |
| The checkpoint names its own inode and birth time, and moves to a new file every 500 ms of writes. Another file is written once. | A copy in new files, and files overwritten in place | R waits until every majority that includes it has a peer that has reported. The mark survives restarts until R has caught up. |
| The disk version, saved each second with three storage nodes and in the backup store, and relayed by query nodes | A restored volume, and a resumed virtual machine | R stays out of service until a peer replaces it, or stops if it already serves. |

Boot records are now dropped only after every peer has checked the disk. A follower whose committed entry a leader contradicts stops, and keeps its
data, where it used to diverge silently. Raft messages from node ID 0, by which a client made a node discard its store, are ignored.

**Two failed attempts,** both found by an independent tester (a model) of the first fix.
- Overwritten files were first recognized by their change time. `chown -R` sets that too, so a node with its own disk stayed out of its majority.
- `--accept-old-disk` first overrode the witnesses too. A cluster restored from disk copies then mixed two histories in its backup, served a deleted
  database, and left query nodes with newer catalogs. The flag now only ends the wait of a copy that no witness contradicts. A disk that is known to be
  old never serves: `range recover` and `backup restore` are the ways to give up commits, and they repair all of that.

That second fix had two faults of its own, which another independent tester (a model) found.
- `range recover` refused an old disk even as the only survivor. With the flag, such a node now joins its peers with every replica suspended, and serves only what
  a recovery rebuilds. Its other replicas are never trusted, so it drains ([restarts](restart-suspends-recovered-ranges.md)).
- After a documented rollback to the previous release, the next upgrade took current disks for old ones. A directory that has never saved a version now treats
  the store's contradiction as a sign of a copy, and restarts the backup. One such disk still waits for its peers; a whole cluster of them serves, unless it [holds a deleted database](pre-upgrade-copies-revive-database.md).

A waiting node also answered `/healthz` with 200. It now gives 503, and is listed as degraded.

**Rejected.**
- Every restarted node waits for all voters. That covers every case below, but a range would stay down whenever one node restarts while another
  is down, as after a power failure from which one machine does not return.
- Comparing the checkpoint's change time with a time in its content. A power failure can persist one without the other, and a node with its own
  disk would then wait.
- Setting the store aside on a witness's evidence. If all disks are restored, every node would do so and leave an empty cluster.

**What remains, and why.** No protocol can keep both of these promises against a restore that leaves no trace on the disk:

1. Any two of three replicas that reach each other serve, also after they restart and while the backup store is unreachable.
2. A node with an old disk never helps to lose an acknowledged commit.

*Proof.* Two runs are the same up to a time t, from which L is down. In the first, R's volume is saved at t. R and A then commit, as 1 requires, and both
fail. R starts from the saved volume. In the second, R and A lose power at t, and R starts with its own disk at the same wall time. In both, L starts too, while A and
every other process or store that heard from R or A after t is unreachable or has lost its state. The disks and clocks of R and L, and all messages that they receive, are then equal in the two runs, so
they act alike. By 1 they serve in the second run. So they serve in the first, without the commit, against 2.

The proof does not depend on what nodes write before t. For example, R could record that L is down before it commits with A alone, and then wait for A after a restart.
That stops the script below, whose snapshot follows L's stop. But it breaks 1, and a snapshot from just before L's stop has no such record.
The choice is therefore between the promises. The first is kept: its case is any power failure from which one machine does not return, and the other needs a restored volume
beside two more faults.

A review found the proof sound, with one assumption: everything that R can read at its start is rolled back. Three neighboring cases follow from that.

**A snapshot on a new volume** has another name, so this case is now closed. The checkpoint holds a hash of the volume's serial number, WWID or UUID, which Linux shows in
`/sys/dev/block`. Another name marks the log as a copy, which only waits for its peers. A missing name, on either side, marks nothing. The device number was rejected because
it changes at a reboot, and the filesystem's UUID because a snapshot keeps it. Only loop devices and this machine's virtio attribute were tried, and no cloud's volumes. LVM keeps its UUID on restored disks.

**A reachable witness, and a disk that lacks only the last second,** is the same proof: the witness has heard nothing after t, so it holds the same in both runs, and any refusal
would also hit each power failure under load. The snapshot can be from just before any acknowledgment. So the only fix is to write to a witness between each log write and its acknowledgment.
[Deletions](pre-upgrade-copies-revive-database.md) do that, and their median rose from 6 to 8 ms to 12 to 18 ms with a local directory as the store. It was not built for commits. They must continue without the store,
so each would pay for an object store's write, and the case would stay open whenever the store is slow.

**A rollback in place of only the data volume** could be exposed by a file on another local disk. A node has none: its unit can write only to its data directory, and a container's own files end with it. That needs a
second volume for each node, and does not cover a snapshot of the machine, so it was not built.

A resumed virtual machine also restores its memory, so it cannot tell that it has started again. It is the same argument with "paused at t" as the second run:
until a message arrives from something that heard it after t, the two are identical. It now asks the witnesses each second while it writes or
misses a peer. Asking before each vote would not help, since a resumed leader needs no vote. A disk that ignores `fsync` is a volume restored to
shortly before the power failure. None of this ran on a real virtual machine.

**Cost.** With five replicas, a peer that is ahead but reaches only the restarted node blocks an election that needs that node, until a link heals or
the peer stops. The simulation shows that with and without a lost acknowledgment, and the restarted node has the same disk in both. A timeout would therefore lose a commit of which it has seen proof. A start takes 2.5 s in place of 1 s if a peer is down, and up to 2.5 s if the backup store does not answer. A node that writes makes one GET
and one PUT per second, and six small calls. It also
replaces one small file twice per second. A copied directory needs its peers once; if one never returns, the operator needs the new flag `--accept-old-disk`. A cluster
restored from disk copies of this format needs an empty backup store.

**Tests.** `internal/storage/simulation/old_disk_test.go`, `TestCopiedLogIsRecognized`, `TestLogOnAnotherVolumeIsACopy`, `TestBackupStoreExposesARestoredVolume`,
`TestQueryNodeExposesARestoredVolume`; test/bugs/replication/{old_copy_votes_with_all_peers,old_copy_votes_without_peer},
test/bugs/replication/{restored_new_volume_votes,old_copy_overwrites_files,chown_keeps_node_from_majority,waiting_node_reports_health,recovery_refuses_old_survivor,upgrade_after_rollback_never_serves,accepted_old_disks_*}. The last three now also accept a refusal that names the cause.
test/bugs/replication/restored_volume_votes_without_witness showed what remained, until the change below. It used to restore to a new volume, as restored_new_volume_votes does, and now rolls back in place.

## The other promise is now kept

The choice above was reversed for the case without any witness. A restarted node with a silent peer waits, unless something confirms its disk:
the backup store, a witness, or a peer that has heard it serve and has not restarted since. A confirmation is a version of one of the disk's earlier starts.
An empty answer used to count as consent. restored_volume_votes_without_witness passes.

- A peer's *stored* memory of the node confirms nothing. The lagging node of that case remembers exactly the snapshot's version. One flag in the batch header says that the version was observed by the running process.
- It must have been observed while the node served. Otherwise the lagging node hears the first withheld start, and confirms the second (`TestUnconfirmedDiskWaitsForItsPeers`).
- A starting node used to save its version with nine nodes, and then kept only three current. The other six would have confirmed any disk of that start, so they are now only asked.
- A query node that cannot reach the witnesses announces itself to any storage node, which kept the relayed versions without updates. Only a witness keeps them now. This was found by reading, and has a unit test but no reproduction on processes.
- The first version broke old_copy_overwrites_files. The intact node returned and exposed the old copy, which rejoined under a new ID, and the intact node then waited for the former ID for ever.
  A peer whose address another node has taken is the lost minority, so only a disk that is known to be a copy waits for it.

**Cost.** After a power failure of all nodes from which one machine does not return, a cluster without a reachable backup store needs `--accept-old-disk`.
The proof's case remains where the confirming party has itself heard nothing after the snapshot, which [a later fix](outdated-version-confirms-rolled-back-volume.md) closes for volumes.
