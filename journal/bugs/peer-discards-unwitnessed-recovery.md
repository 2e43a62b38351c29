# A returning peer discards a recovery that no witness saw

**Found by** an independent tester (a model) of the fixes of replication.

**How it showed.** A cluster without a backup store was recovered from one volume snapshot, and acknowledged a commit. A lost peer started, and the survivor
set its directory aside, with the only replica of each recovered range.

**Cause.** A recovery started an epoch only if a witness had shown the disk to be old, and only an epoch made a node ignore what a peer remembers.

**Fix.** Every recovery starts a higher epoch, which the recovered replica keeps, and which peers remember as part of the disk version. If the disk lacks a version of epoch E,
its history diverged before every recovery above E, and those recoveries have accepted the loss. A node with such a replica stores E + 1 as its minimum epoch and restarts within its process.
It is then an old disk like one that a witness has exposed: it serves only those replicas, and drains. Without such a replica, it sets its directory aside as before.

A disk with an epoch used to ignore all peers for good. They now expose its rollback to a snapshot from after the recovery.

An epoch is at least the wall time in seconds. With a counter alone, a peer that remembers a recovery from the lost history would outrank the new one. A wrong clock brings back only that case.

**Rejected.**
- A minimum epoch at every recovery with `--accept-old-disk`. It suspends the healthy replicas of a current copy, and misses a restored volume, which needs no flag.
- Ignoring the members that a recovery has removed. The other replicas of the old disk would go on voting, and such a node can become a member again.
- Suspending replicas without a restart. They may lead, and have reads, merges and snapshots in progress.

**Cost.** The recovered ranges are unavailable for one start, of up to 2.5 s, when the peer returns. The operator has to empty that node's directory after its drain.

**Tests.** `internal/storage/simulation/recovery_epoch_test.go`, test/bugs/replication/returning_peer_discards_recovered_disk.
