# `backup restore --timestamp` did not reach the last lost commit

**Found by** an independent tester (a model) of the repair tools, on real processes.

**How it showed.** The survivor of `range recover` had an unsaved change. If the database was written after the recovery, a timestamp after the last lost commit failed.
If it was not, a timestamp between the recovery and its base image returned the lost commits, and lacked the new ones.

**Cause.** The lost extents fill the start of the gap that the base image ends. The restore ignored that image, and judged the chain only by the extent after it.

**Fix.** A chain that ends inside a gap serves the times before the first recorded recovery in that gap, and no others. That also refuses the rest of a gap from an outage, whose start an unindexed upload fills.

**Sibling.** No index names the lost extents, so a collection deleted them by their own age, and a time in the restore window could lose its chain. They now stay until the end of the gap leaves the window.

**Cost.** Objects with a lost extent stay for up to one more restore window, with the other databases' bytes in them. The record of a recovery names no range, so the recovery of another range in the same gap counts too.

**Tests.** test/bugs/backup/restore_cannot_reach_last_lost_commit and timestamp_in_gap_returns_discarded_commits, `TestRecoveryReturnsTheLastLostCommit`, `TestRecoveryRefusesTheUnfilledPartOfAGap`
and `TestLostCommitsStayUntilTheRecoveryLeavesTheWindow`.
