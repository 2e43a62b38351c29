# Learners beside an unsplit replica blocked all repairs

**Found by** an independent tester (a model) of replica removal, by reading the code, and reproduced on real processes.

**How it showed.** 45 ranges were recovered from one node. A node that had missed splits started, and then an empty one. After 20 s, 35 and 45 of those ranges still had one replica.

**Cause.** A node refuses a snapshot that overlaps its unsplit replica, which stays until the operator recovers it. But it accepted the placement offer. Each learner then held one of
the leader's four repair actions, and one of the target's four reservations, for up to an hour.

**Fix.** The node refuses the offer, and its renewal, if the range overlaps a retained replica, or a leaderless one of another range. The leader avoids that node for 10 s, for this range only.
All 45 ranges then had a second replica, in three runs of three.

**A random test of this fix found another fault**, in 3 of 19 runs. While it avoided the node, a range with two replicas proposed a merge. Its right neighbor had three and could never match it,
and that action kept the range from its repair for up to 5 min. A merge now ends once its left side has a repair to make. None of 22 runs showed it afterwards.

**Rejected.** The answer for an unfit node, which makes the leader avoid it for all ranges. The same few ranges would renew that every time, and the others would never get there.

**Cost.** A node that returns with an obsolete replica of a merged or split range can get an overlapping one up to 10 s later.

**Tests.** `internal/storage/placement/offers_test.go`. The reproduction takes a minute, and is not in test/bugs.

**A wrong restore.** In one of these 41 runs, one database differed after a `backup restore` that followed the recoveries. The script kept neither rows nor logs, and the 38 other runs that reached that step passed.
Its likely cause is [a missed gap](recovery-misses-a-backup-gap.md).
