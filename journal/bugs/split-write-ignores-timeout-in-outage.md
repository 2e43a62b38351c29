# A write to an unavailable range ignores its timeout

**Found by** an independent tester (a model).

**How it shows.** `statement_timeout` and cancel requests take over 10 s to end a write to a split database whose range has no majority.

**Cause.** After the canceled `Prepare`, the coordinator removed its intents in the foreground and without cancellation, and retried the unavailable range for 10 s.

**Fix.** A canceled commit waits at most 250 ms for its resolution, which then continues in the background. That also holds for a decided commit whose backlog is full.

**Sibling.** A one-phase commit, a decision and a `setval` ignored cancellation even if no leader had received them, as in a database whose only range has no majority. They now ignore it only from
the first attempt that a leader may have evaluated.

**Cost.** Intents can outlast the error. Whoever meets them removes them.

**Tests.** `TestCancellationEndsACommitThatNoLeaderHasReceived`, and test/bugs/history/split_write_ignores_timeout_in_outage.
