# A replica beyond the retained log cannot repair the other two

**Found by** seed 12 of `TestRandomCorruptionOfTwoNodes`, which failed in 1 of 20 runs, because Pebble's compactions are not deterministic. Open.

**Cause.** Two replicas have a corrupt block with the same keys, and have truncated the entries that the third lacks. The third needs a snapshot, which neither can read.
Its own copy of the keys is of no use, because the missing entries may have changed them. Reads of the block fail, and no answer is wrong.
The state is the same if one of the two is already quarantined for those keys (seed 7014).
Corruption in adjacent blocks has the same result, probably because a peer reads beyond the inclusive bounds of the damaged span.

**Tried.** Log segments of 64 times the size only hid the failure from the test, which has its original size again.
A fix must prove that the missing entries wrote none of the damaged keys, or take those keys from the backup. The log is gone, compactions zero Pebble's sequence numbers, and replication does not read
the change log, so the proof needs a new durable summary of the truncated entries. If they did write those keys, no replica has them.

**Tests.** `TestOpenBugVoterBeyondTheRetainedLogRepairsNoReplica` and `TestOpenBugVoterBeyondTheRetainedLogRepairsNoQuarantine` assert the failure deterministically, and `TestVoterWithinTheRetainedLogRepairsTwoReplicas` is their control.

**The random tests.** Two reviews found that their expected failure was wider than this bug, and that their client omitted corrupt counters.

- `TestRandomCorruptionOfTwoNodes` accepts only the state that it accepted in 063643c6: the range of the corrupt row, and no quarantine. It also needs a third voter for which the leader's log is too short
  (`TestVoterWithinTheRetainedLogIsNoExpectedFailure`). The run then restores one copy, and must pass every remaining check before it is reported as skipped. Other seeds than the default ones can fail with this bug's other forms.
- `TestRandomCorruptionOfDifferentRows` has no expected failure. It leaves out a block of a sparse table that reaches the row between the two, because both voters of a range could then lose the same key.
  `TestRandomCorruptionOfDifferentRowsWithThirdVoter` leaves out no block, and accepts every form of this bug.
- The client omits no request. It takes a counter from its write keys only if the error names a table whose flipped block covers that counter.
- The scan and the repairs that it starts must finish without other help. Only then does the test read every block from the disk, which starts repairs too.
  A scan misses a block under a range deletion, which failed seed 7062 at the comparison of checksums in 4 of 10 runs.
