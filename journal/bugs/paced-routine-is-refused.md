# A paced routine is refused

**Found by** an independent tester (a model), in the fix of [a committing loop](committing-loop-escapes-budget.md). No release has the bug.

**How it showed.** A `CALL` got `53400` after its only transaction had committed. A lone backfill in batches of 1,000 rows got `53400` halfway.

**Cause.** The routine asked for admission right after its commit, even with no statement left. It did so as a later statement of a block, which waits for at most 1 s. So each batch
that cost more than 1 s of the rate added debt, until the routine was refused.

**Fix.** The routine asks before the first statement, or the end, of its next transaction, when it holds no row lock. It waits out refusals until a new expensive statement would be admitted.

**Cost.** After a large commit, a routine's next statement can wait for a whole burst to be repaid, even if it is cheap: 100 s by default. `statement_timeout` ends the wait, which counts as refusals in the usage.

**Tests.** `TestRoutineWaitsForTheBudgetOnlyBeforeFurtherStatements`, test/bugs/containment/routine_gets_53400_after_its_commit and test/bugs/containment/batched_backfill_fails_halfway.
