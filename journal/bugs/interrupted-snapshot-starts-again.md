# An interrupted Raft snapshot starts again

**Found by** an independent tester (a model).

**How it shows.** The snapshot of a new replica does not resume after a pause of 5 s of its receiver, unless its range is above 256 MiB.

**Cause,** as read in the code. `addVoter` in `internal/storage/placement/actions.go` ends the addition at the first failed renewal of the offer unless `planner.isLarge` holds, and
`planRepair` in `repair.go` then removes the learner.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/replication/interrupted_snapshot_starts_again.
