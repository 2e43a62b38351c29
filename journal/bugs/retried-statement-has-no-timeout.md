# A retried statement ignored its own `statement_timeout`

**Found by** an independent tester (a model) of the fixes to sessions, by reading.

**How it showed.** A query set the timeout, ran a statement, cleared the timeout, and then met a conflict. The second execution of that statement had no time limit.

**Cause.** A repeated statement borrowed the timer of the running one, which had none.

**Fix.** It starts its own.

**Cost.** None.

**Tests.** `TestRetriedStatementKeepsItsOwnTimeout`.
