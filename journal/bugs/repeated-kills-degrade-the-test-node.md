# The crash test degraded one of its nodes

**Found by** a run of `make test` on two cores.

**How it showed.** `TestCrashDuringSplit` timed out after 2 minutes while it waited for a merge. No row was lost.

**Cause.** The test kills whichever node leads, and that was the same one four times in 13 s. Such a node is degraded, as at b8828e1, and the ranges of a degraded
node do not merge. The test was wrong to expect a merge then.

**Fix.** Before it would kill a node for the fourth time, the test moves the leadership to another. Its six kills, their delays, its load and its checks are the same.
