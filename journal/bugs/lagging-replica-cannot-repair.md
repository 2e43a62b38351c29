# A replica beyond the retained log cannot repair the other two

**Found by** seed 12 of `TestRandomCorruptionOfTwoNodes`, which failed in 1 of 20 runs, because Pebble's compactions are not deterministic. Open.

**Cause.** Two replicas have a corrupt block with the same keys, and have truncated the entries that the third lacks. The third needs a snapshot, which neither can read.
Its own copy of the keys is of no use, because the missing entries may have changed them. Reads of the block fail, and no answer is wrong.
The state is the same if one of the two is already quarantined for those keys (seed 7014).
Corruption in adjacent blocks has the same result, probably because a peer reads beyond the inclusive bounds of the damaged span.

**Tried.** Log segments of 64 times the size only hid the failure from the test, which has its original size again.
A fix must prove that the missing entries wrote none of the damaged keys, or take those keys from the backup.

**Tests.** `TestOpenBugVoterBeyondTheRetainedLogRepairsNoReplica` and `TestOpenBugVoterBeyondTheRetainedLogRepairsNoQuarantine` assert the failure deterministically, and `TestVoterWithinTheRetainedLogRepairsTwoReplicas` is their control.
The random tests report a run that ends in this state as a skipped, expected failure. That includes `TestRandomCorruptionOfDifferentRows` in about 1 of 400 runs:
a block of a sparse table can span both rows, and its range may have no third voter.
