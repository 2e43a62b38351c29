# A message to a learner deleted the only copy of a right side

**Found by** an independent tester (a model) of replica removal, by reading the code. Seven runs of real processes missed it, and the simulation shows it every time.

**How it showed.** A node was down while a range split and its left side moved away. The right side then lost its majority, and the left side added a learner on that node.
When the node started, the leader's first message deleted the unsplit replica, so `range recover` found no survivor of the right side.

**Cause.** Such a replica is [retained](unsplit-survivor-replaces-newer-ranges.md) once a descriptor has shown it to be obsolete. That mark is in memory, and a message for a higher
replica ID deleted any replica without it.

**Fix.** The message is dropped while the replica has no live quorum and a range in its span has no majority. The next descriptor decides, as before.

**Cost.** In that state, a learner starts up to 4 s later.

**Tests.** `TestMessageToALearnerKeepsTheOnlyCopyOfARightSide`.

## Open

A replica is retained only without a live quorum of its own, outdated descriptor. If a former member runs, the node deletes it, although all three replicas of a right side are lost. This was found by reading
the code, and reproduced on real processes: `range recover` got 409, and 200 if the former members were stopped. Stop them before such a node starts, or use the backup, which is newer.

No fix was tried. Without that condition, every returning node would retain replicas until its routes and gossip have settled, and the recovery would still be refused if a former member has the left side.
test/bugs/replication/former_members_remove_only_copy is an expected failure.
