# History expired early after an idle node's restart

**Found by** an independent tester (a model) of replication.

**How it showed.** A `READ ONLY` block got `40001` at an age of 70 s, on a leader that had restarted after 12 idle minutes.

**Cause.** The version clock resumed at the history floor, 10 minutes behind the peers. The node wrote into an old epoch, and dropped it
as soon as it saw a peer's version.

**Fix.** Nodes exchange the version clock with their members, at a join and about every 30 s. And history, like a dropped table, expires by
what the clock showed one retention period earlier, so no jump shortens it.

**Cost.** A node drops no history in its first 10 minutes.

**Tests.** test/bugs/replication/history_expires_after_idle_restart, `TestClockJumpExpiresHistoryOnlyAfterRetention`, `TestJoiningNodeLearnsTheVersionClock`.
