# A commit group spreads an outage

**Found by** an independent tester (a model).

**How it shows.** One unavailable range of a split database makes inserts into its healthy ranges stall for 10 s and fail with `57P03`.

**Cause,** as read in the code. In `internal/kvclient/group_commit.go`, the stalled commits raise the count of running ones above 8, so later inserts form groups, whatever ranges they write.
`attemptGroupCommit` gives a group's `57P03` to every member, and `startGroupsLocked` queues new members behind the stalled group.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/history/commit_group_spreads_outage.
