# A message to a learner deleted the only copy of a right side

**Found by** an independent tester (a model) of replica removal, by reading the code. Seven runs of real processes missed it, and the simulation shows it every time.

**How it showed.** A node was down while a range split and its left side moved away. The right side then lost its majority, and the left side added a learner on that node.
When the node started, the leader's first message deleted the unsplit replica, so `range recover` found no survivor of the right side.

**Cause.** Such a replica is [retained](unsplit-survivor-replaces-newer-ranges.md) once a descriptor has shown it to be obsolete. That mark is in memory, and a message for a higher
replica ID deleted any replica without it.

**Fix.** The message is dropped while a range in its span has no majority. The next descriptor decides, as before.

**Cost.** In that state, a learner starts up to 4 s later.

**Tests.** `TestMessageToALearnerKeepsTheOnlyCopyOfARightSide`.

## Running former members

**How it showed.** A replica was retained only without a live quorum of its own, outdated descriptor. If a former member ran, the node deleted it, although all three replicas of a right side were lost.
This was found by reading the code, and reproduced on real processes: `range recover` got 409.

**Fix.** A replica that has missed a committed change can form no quorum, so that condition now applies only if a forced recovery has replaced its members. Keys without a newer route count as
having no majority. The node checks each retained replica every 2 s, and recovers one whatever its former members do.

**Cost.** A returning node keeps each replica from before a split until its routes and gossip have settled, and takes no learner in that span meanwhile.

**Limit.** If the left side has itself been recovered, a live quorum of the former members could serve as a second majority, so the replica is still deleted.

**Tests.** `TestRunningFormerMembersKeepTheOnlyCopyOfARightSide`, test/bugs/replication/former_members_remove_only_copy.
