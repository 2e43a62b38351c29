# A node with an old disk blocked repairs

**Found by** an independent tester (a model) of the fixes of replication.

**How it showed.** After `range recover`, a second node with an old disk was running. All ranges kept one replica, although three empty nodes had joined.

**Cause.** That node never serves, but accepted and renewed offers of replicas. An addition times out only after an hour, and a range makes one at a time.

**Fix.** A withheld node answers that it is unfit, so the leader chooses another.

**Cost.** None.

**Test.** test/bugs/replication/withheld_node_blocks_repairs.
