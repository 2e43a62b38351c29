# A join in a split database fails during a rolling upgrade

**Found by** `TestRollingUpgradeRollbackAndFinalization`: two statements got `57P03` after 10 s, while other transactions of their database committed.

**Cause.** A range of a split database had learned to follow index entries to its own rows, and query nodes asked for that at any cluster version. A node of version 4 answers such a read with
`StatusWrongRange`, which the query node repeats. The test usually passed, because the leader was upgraded or moved within 10 s. A stale route, the first guess, was not involved.

**Fix.** A query node asks for the join only from version 5 on. Prefetch hints need no gate, since a split range of version 4 ignores them.

**Tests.** `TestSplitDatabaseJoinsInStorageOnlyFromItsClusterVersion`. The verification workload also ran once each way for 45 s with storage nodes of version 4 and current query nodes.
Before the fix its final read had not ended two minutes later. Afterwards it passed.
