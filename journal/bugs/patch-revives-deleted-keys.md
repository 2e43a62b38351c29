# A patch revived deleted keys

**Found by** an independent tester (a model) of repairs, in the simulation only. No release has it.

**Cause.** The scrubber finds corruption in a block that the block cache still holds. If that block's deletions were all that a range had in a space, the snapshot's installation
saw an empty space and did not clear it. Once the cached block was gone, the placeholder uncovered the older values, on a replica that was no longer quarantined.

**Fix.** The batch that precedes a patch deletes the damaged spans, also outside every replica.

**Tests.** `TestRepairOfACachedDeletionRevivesNoKey`.
