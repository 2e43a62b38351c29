# A commit group spreads an outage

**Found by** an independent tester (a model).

**How it shows.** One unavailable range of a split database makes inserts into its healthy ranges stall for 10 s and fail with `57P03`.

**Cause.** From eight running two-phase commits on, plain inserts [shared one](../split-group-commit.md), whatever ranges they wrote. Stalled commits raised that count. A group gave its `57P03` to
every member, and new members queued behind it.

**Fix.** Commit groups are deleted. Groups by range would still have shared their lock waits and cancellations, and their ranges change with every split.

**Cost.** When groups were added, they lowered the CPU time of a concurrent insert into a split database from about 850 to 450 µs. That gain is lost, and was not measured again. A database in one range is not affected.

**Tests.** `TestStalledCommitsDelayNoOtherCommit`, and test/bugs/history/commit_group_spreads_outage.
