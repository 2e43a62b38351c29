# The second `CALL` of a pipeline could not commit

**Found by** an independent tester (a model) of the clients.

**How it showed.** psycopg's `executemany` of a procedure that commits got `2D000` at the second call, after the first had committed. PostgreSQL 17 runs all of them.

**Cause.** A routine could end only a transaction that had no earlier statement. What follows the first call's `COMMIT` is such a transaction.

**Fix.** It can also end one that another routine has started, if only `CALL` and `DO` have run since.

**What remains.** PostgreSQL 17 lets a routine commit any earlier statements of its pipeline. That still gives `2D000`, because a pipeline is promised to be one transaction.
So does a committing call after a first one that has not committed.

**Cost.** The later calls are never executed again, so a deadlock gives `40P01`.

**Tests.** `TestPipelineOfCallsCanCommit` and test/bugs/clients/executemany_of_committing_call_gets_2D000.
