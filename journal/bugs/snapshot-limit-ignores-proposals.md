# Concurrent requests exceeded the limit of snapshots

**Found by** an independent tester (a model) of the operator's tools, who once saw 10,001 snapshots.

**Cause.** The count had only applied snapshots.

**Fix.** A request that the proposed snapshots would bring to the limit is repeated.

**Test.** `TestConcurrentSnapshotsStayWithinTheLimit`.
