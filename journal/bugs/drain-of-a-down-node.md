# The drain of a node that was down never ended, or was forgotten

**Found by** an independent tester (a model) of the operator's tools. A drained dead node stayed a replica of the system range, or of all ranges if it was the last of its
failure domain. A drained node that started again received replicas.

**Cause.** Such a drain was a flag in the other nodes' memory, which only the test for a dead node read.

**Fix.** Each live node stores the drain in its node record, treats that node as draining everywhere, and passes the drain on if it returns. The system range was
rejected as the place, because a drain must work without it. A domain that is only down still counts, so its ranges get no second replica in another until the operator drains it.

**Cost.** None.

**Tests.** `TestDrainedDeadNodeIsNoFailureDomain`, `TestDrainOfADownNodeOutlastsRestarts`;
test/bugs/operations/{drain_of_dead_node_never_ends,drain_of_down_node_is_forgotten}.
