# A failed retry sent the results of statements that it had undone

**Found by** an independent tester (a model) of clients and protocols. A block sent `INSERT; RELEASE s; SAVEPOINT s; SELECT` beside DDL, and
the `SELECT` timed out. After `ROLLBACK TO s`, `COMMIT` succeeded without the acknowledged row, in about a quarter of such blocks.

**Cause.** A retry that fails sends the unit's original output. It marked the transaction as lost only if the unit still had steps, but the
first restart removes them. So a failure of a later restart, or the limit on attempts, left the block usable, and `ROLLBACK TO` found an older
savepoint of the same name. The commit also tested the mark only if the block had run a query, which the restart resets.

**Fix.** `retry` marks the transaction on every exit with the original output, from its own copy of the steps, and keeps a `BEGIN` among
them in effect. Every commit tests the mark.

**Cost.** None.

**Tests.** `TestFailedRetryPreventsCommit`, test/bugs/clients/failed_retry_loses_acknowledged_insert.
