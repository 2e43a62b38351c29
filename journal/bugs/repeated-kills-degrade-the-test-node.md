# The crash test degraded one of its nodes

**Found by** a run of `make test` on two cores.

**How it showed.** `TestCrashDuringSplit` timed out after 2 minutes while it waited for a merge. No row was lost.

**Cause.** The test kills whichever node leads, and that was the same one four times in 13 s. Such a node is degraded, as at b8828e1, and the ranges of a degraded
node do not merge. The test was wrong to expect a merge then.

**Fix.** Before it would kill a node for the fourth time, the test moves the leadership to another. Its six kills, their delays, its load and its checks are the same.

The old test failed in 1 of 10 further runs on two cores. There a peer was degraded in place of the killed node, because it alone reported the link and was the newer of the two.
An independent reviewer (a model) found the new test as strict. Only the timeout of `go test` bounds its loop of transfers.
