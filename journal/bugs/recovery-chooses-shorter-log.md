# `range recover` chose the survivor with the shorter log

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With five replicas and two survivors, an acknowledged commit was lost although one of them had it.

**Cause.** Survivors were compared by their applied index, but the recovery applies the whole log, and a follower learns that
its last entry is committed only later.

**Fix.** Among the members of the newest descriptor's Raft group, the recovery compares the last term and index of the logs.

**Cost.** None.

**Tests.** test/bugs/operations/recover_picks_shorter_log, `TestRecoveryChoosesTheLongestLogOfTheNewestGroup`.

[One durable plan](../recovery-plan.md) has since replaced the mechanism that `TestRecoveryChoosesTheLongestLogOfTheNewestGroup` tested, so that test no longer exists.
