# A recovery counted a node without a replica toward a majority

**Found by** an independent tester (a model) of the history under faults.

**How it showed.** A replica moved while another member was down, and the two current ones were then lost. The survivor's descriptor still named the former member, which ran.
`range recover` got 409, because the survivor reached a majority, until that node was stopped. Nothing was lost.

**Cause.** The command and the survivor both counted the live nodes of a descriptor, whether or not they still had a replica.

**Fix.** For a range that does not serve, a node that answers without a replica of its start key does not count. The command passes those nodes to the survivor. Such a node
has been removed, or waits for a snapshot, so it has no commit that the recovery could lose.

**Limit.** The [retention of an unsplit replica](unsplit-survivor-replaces-newer-ranges.md) still counts nodes: if a majority of its former members runs, it is deleted as obsolete.

**Cost.** None. The node protocol changes.

**Tests.** `TestNodeWithoutAReplicaIsNoPartOfAMajority`, `TestSurvivorThatMissedAMoveIsRecoveredBesideTheFormerMember`.

[One durable plan](../recovery-plan.md) has since replaced the mechanism that `TestNodeWithoutAReplicaIsNoPartOfAMajority` tested, so that test no longer exists.
