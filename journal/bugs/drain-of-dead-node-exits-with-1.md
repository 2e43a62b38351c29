# The drain of a dead node exits with 1

**Found by** an independent tester (a model).

**How it showed.** `node drain` of a dead node failed at the moment of its success, if the other storage nodes had restarted since its death.

**Cause.** Restarted nodes do not have the dead one in their gossip, so it was listed only while a range named it. The command treated its absence as an error.

**Fix.** A node that records the drain lists the dead one for 24 hours, as gossip would. If it restarts again and the entry vanishes, the command takes that for an empty node.

**Cost.** None.

**Tests.** `TestDrainedNodeIsListedAfterGossipHasForgottenIt`; test/bugs/operations/drain_of_dead_node_exits_with_1.
