# A message to a learner deleted the only copy of a right side

**Found by** an independent tester (a model) of replica removal, by reading the code. Seven runs of real processes missed it, and the simulation shows it every time.

**How it showed.** A node was down while a range split and its left side moved away. The right side then lost its majority, and the left side added a learner on that node.
When the node started, the leader's first message deleted the unsplit replica, so `range recover` found no survivor of the right side.

**Cause.** Such a replica is [retained](unsplit-survivor-replaces-newer-ranges.md) once a descriptor has shown it to be obsolete. That mark is in memory, and a message for a higher
replica ID deleted any replica without it.

**Fix.** The message is dropped while the replica has no live quorum and a range in its span has no majority. The next descriptor decides, as before.

**Cost.** In that state, a learner starts up to 4 s later.

**Tests.** `TestMessageToALearnerKeepsTheOnlyCopyOfARightSide`.
