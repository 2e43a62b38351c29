# A second recovery continued below the versions of the first

**Found by** an independent tester (a model) of [the fix that allows such a recovery](second-recovery-has-lower-generation.md).

**How it showed.** Ten ranges were recovered from one node, which was then lost too, and the same keys from an older node that had been down. `backup restore` returned the discarded commits
of all ten databases, and not the later ones. Queries through a node that had used a database in between never returned.

**Cause.** Each recovered range [advances the version clock](recovery-reissues-versions-and-ids.md) by 2^34. The older node had missed those jumps, and had fewer ranges to recover.

**Fix.** Each recovery first records its version and time in the backup store, as `rollbacks/recovery.*`. The next one continues 2^34 above the highest, plus the wall time since then.
A wrong clock can only raise that bound.

**The first fix** advances the clock by 2^45 if the range map has a recovered range and no running node has one. It misses a recovery once the query nodes have restarted.
It remains for a cluster without a store, where the caches of those query nodes hold the higher versions. Each such incident uses 1/32 of the versions.

**Rejected.** That jump for each range that has missed a recovery, which exceeds the limit of versions after 32 ranges. The wall clock alone, which ten recoveries outrun by two days.

**Cost.** A recovery needs write access to the store, and leaves one empty object for each range.

**Tests.** test/bugs/backup/second_recovery_breaks_backup, which is not in CI. test/bugs/replication/second_recovery_reuses_node_id is, and covers the [IDs](second-recovery-reuses-ids.md).
