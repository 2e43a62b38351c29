# A confirmed prediction closed a deadlock that was never found

**Found by** an independent tester (a model), from a failed assertion of `TestTransactions`.

**How it showed.** A restarted query and a block waited for each other without end, after a third transaction had run the block's `SELECT` and updated its result.

**Cause.** The lock table searched for cycles only at a new request. But an implicit transaction waits for an update lock only once its prediction is confirmed, which any transaction's write can do.
A rollback to a savepoint can also add a wait between two waiters, because it converts write locks to read locks.

**Fix.** The next tick after either event searches all waiters in one depth-first pass. That search also runs once a second while any request waits, so an unknown cause cannot hang a database.
Builds with assertions still require that no cycle remains after any tick.

**Cost.** One pass per second over the waiters that a waiting lock holder depends on. It was not measured.

**Tests.** `TestConfirmedPredictionThatClosesACycleIsResolved`, `TestRollbackThatClosesACycleIsResolved`, `TestDenseTransactions` and test/bugs/transactions/learned_prediction_closes_deadlock.
