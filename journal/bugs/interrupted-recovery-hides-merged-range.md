# An interrupted recovery of a merged range hides its remaining parts

**Found by** an independent tester (a model) of the recovery's fixes.

**How it shows.** A drained survivor had missed merges, and `range recover` ended after the first of its parts. The other parts' databases stayed unavailable, and `range list` named no range to recover.
The same follows if the survivor lacks one part.

**Cause,** by the code. The recovered left side supersedes the merged descriptor, so the other keys have no route. `collectRanges` asks only the nodes that routes name, and placement soon moves the first part off the survivor.

**Fix.** The nodes store [one plan](../recovery-plan.md) for all keys, and finish it without the client.

**Test.** test/bugs/replication/interrupted_recovery_hides_merged_range.
