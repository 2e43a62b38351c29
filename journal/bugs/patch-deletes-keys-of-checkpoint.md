# A patch deleted keys of a checkpoint

**Found by** an independent tester (a model) of repairs, in the simulation only. No release has it.

**Cause.** The checkpoint of a replaced replica consists of hard links to the engine's tables, and a patch overwrites a corrupt block in place. The checkpoint then had valid checksums,
but neither the block's keys nor the batch that replaces them. A forced recovery used it as an intact copy, and served the range without those rows.

**Fix.** The batch that precedes a patch quarantines each checkpoint that links the table and overlaps the damage. No recovery reads such a checkpoint, and only an operator deletes it.

**Tests.** `TestForcedRecoveryRefusesAPatchedCheckpoint`, and `TestForcedRecoveryReadsAnIntactCheckpoint` as its control.
