# A survivor from before a split replaced newer survivors

**Found by** an independent tester (a model) of the history under faults.

**How it showed.** A node was down while a range split, and another node had rebuilt some of the right sides when the two others were lost. `range recover` rebuilt the left side
from the first node, and the current replicas of those right sides were deleted, with acknowledged commits. If a right side was recovered first, the others got 409 for good.

**Cause.** The command compared the survivors of one key, but recovered the chosen replica's whole span, with a generation that supersedes every overlapping range.

**Fix.** The survivor gets the descriptors of the other survivors. After applying its log, it deletes the keys of each newer one, and makes a range of each remaining span, in one batch.
Such a range has a random ID above 2^40, because the system range may be down. A span that ends inside a database is also divided at that database's bounds.

Four related faults were found by reading the code, and are fixed too:

| Fault | Fix |
| --- | --- |
| Recovering the left side from a newer replica made the unsplit one obsolete, which could be the only copy of a right side. | The command recovers such keys first. |
| If the left side had already moved, the node deleted its unsplit replica seconds after its start. | It keeps the replica while a right side has no live majority, and takes no learner in its place. |
| After a restart of all directories and query nodes, nothing listed the keys that only the unsplit replica had. | They are listed under its ID. |
| A node with an old disk counted toward the majority of a range of which it had no replica, so that range was refused. | It does not count. |

**Rejected.** Only shortening the recovered span to the first newer survivor. That discards the only copy of the keys after it.

**Limit.** The unsplit replica still yields to a snapshot of a range in which its node votes, since that range may have no other majority. A right side that is only there then has no survivor.

**Cost.** Each step of a recovery lists the replicas of every node. A new replica on a node with such an obsolete one waits until the right sides serve again.

**Tests.** `internal/storage/simulation/unsplit_recovery_test.go`, `internal/control/recovery_test.go`. The tester's two scripts take a minute each, and are not in test/bugs.
