# A returning node deleted the only copy of a left side

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node was down while a range split and moved. The left side lost all three replicas. The node deleted its replica after its start, and `range recover` got 409.
The simulation shows the same for a range that has moved without a split.

**Cause.** `removeUnlessNeeded` checked only the keys after the newer descriptor, as if that descriptor proved that a newer copy of its own keys exists. One from the range map outlasts all its replicas.

**Fix.** For a descriptor from the range map, the check covers all keys of the replica, also if its range was merged away. A descriptor that a replica has just sent still removes at once, so an ordinary
move takes no longer.

**Cost.** A returning node keeps each obsolete replica until [a majority of its range answers](stale-gossip-removes-only-copy.md), and takes no learner in that span meanwhile.

**Limits.** A replica that a forced recovery has replaced is not kept for the recovered keys, because two of them could form a second majority. A retained replica still yields to a snapshot of a range in which
its node votes. Neither was changed: each would trade this loss for another.

**Tests.** `TestRoutedDescriptorKeepsTheOnlyCopyOfItsRange`, test/bugs/replication/survivor_removes_only_copy_of_left_side.
[The recovery plan](../recovery-plan.md) later ended both limits; test/bugs/replication/replaced_member_removes_only_copy covers the first.
