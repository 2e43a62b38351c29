# An overloaded split database timed out instead of refusing

**Found by** an independent tester (a model) of containment. At 85% of the insert rate of a whole database, one of five ranges had a median of over 1 s, and refused nothing.

**Cause.** Its two-phase commits queue without saturating a node's processors, and a bounded pool never reaches the 1 s of queueing at which storage sheds.
The wait moved into the client's pool.

**Fix.** Each query node measures a database's small two-phase commits. After 300 ms in which they finish steadily but 50 ms late, it limits their number to what
keeps the wait near 25 ms, and at least 64. A further autocommit statement gets `53000` before its commit starts. A failover or a lock wait finishes too few commits to count.

The first threshold was 100 ms, and failed one run in three: 1,000 connections at 13,000 commits a second wait only 77 ms, so the pool's queue grew again. With 50 ms, the medians of three runs were 37 to 44 ms.
A pool that is too small to build a queue in the server stays invisible to it.

A queue in front of the commits was rejected: a waiting statement may hold the locks that the running ones need.

**Cost.** A client that keeps over 64 such commits in flight through one query node can get `53000` where it only waited before.

**Tests.** `TestOnlyLastingCommitOverloadIsRefused`, `TestOverloadedSplitDatabaseRefusesOnlyAutocommitWrites` (also for a block in one query), test/bugs/containment/split_database_insert_overload.
