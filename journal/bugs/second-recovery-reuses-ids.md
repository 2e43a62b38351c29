# A second recovery of the system range issued node IDs again

**Found by** an independent tester (a model) of repeated recoveries, by reading the code, and reproduced on real processes.

**How it showed.** The system range was recovered, and four new nodes got IDs up to 1,000,008. It was then recovered from an older node, and the next node got 1,000,006. Range IDs come from the same code.

**Cause.** Each recovery added 1,000,000 to its own survivor's sequences.

**Fix.** The sequences also continue at no less than the recovery's version divided by 2^14. That version [exceeds each earlier recovery's](second-recovery-has-lower-versions.md) by 2^34, and so the IDs by 2^20.
Without a backup store or a query node that knows the first recovery, the wall clock still adds 61 IDs a second.

**Cost.** IDs after a recovery are longer: about 2 billion in a cluster that is a year old.

**Tests.** test/bugs/replication/second_recovery_reuses_node_id.
