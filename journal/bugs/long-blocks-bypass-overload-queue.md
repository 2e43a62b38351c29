# Long blocks bypass the overload queue

**Found by** an independent tester (a model).

**How it showed.** One autoscaled app whose statements run in long blocks delays a neighbor's reads a hundredfold.

**Cause.** `Session.checkBudget` (`internal/sql/budget.go`) calls `Meter.WaitForTurn` only for a transaction's first statement, and a statement below 200 us takes no
slot. The later statements of the blocks fill Go's run queue, which the neighbor passes through several times for each statement. Autoscaling lets them take five processors.

**Fix.** From its 17th statement on, a transaction [waits in the overload queue](long-block-starves-in-overload-queue.md) before each statement, and is never shed there.

**Cost.** On a saturated node, a long block holds its locks for longer.

**Tests.** `TestLaterStatementWaitsAtGateAndIsNeverShed` and test/bugs/containment/long_blocks_bypass_overload_queue.
