# A paced routine is refused

**Found by** an independent tester (a model), in the fix of [a committing loop](committing-loop-escapes-budget.md). No release has the bug.

**How it showed.** A `CALL` got `53400` after its only transaction had committed. A lone backfill in batches of 1,000 rows got `53400` halfway.

**Cause.** The routine asked for admission right after its commit, even with no statement left. It did so as a later statement of a block, which waits for at most 1 s. So each batch
that cost more than 1 s of the rate added debt, until the routine was refused.

**Fix.** The routine asks before the first statement, or the end, of its next transaction, when it holds no row lock. It waits out refusals until a new expensive statement would be admitted.

**Cost.** After a large commit, a routine's next statement can wait for a whole burst to be repaid, even if it is cheap: 100 s by default. `statement_timeout` ends the wait, which counts as refusals in the usage.

**Tests.** `TestRoutineWaitsForTheBudgetOnlyBeforeFurtherStatements`, test/bugs/containment/routine_gets_53400_after_its_commit and test/bugs/containment/batched_backfill_fails_halfway.

## At the end of the burst

An independent tester (a model) saw a lone backfill get `53400` at a base rate of 10 RU/s. Home had not yet classified the cost of the last commit as expensive, so the next batch started in a small debt,
and ended up owing more than its own cost. Under an autoscaling budget, a routine now asks for admission after each transaction of at least 200 RU.

**Cost.** One round trip after each such transaction.

**Tests.** `TestRoutineRequestsAdmissionAfterEachExpensiveTransaction` and test/bugs/containment/lone_committing_routine_gets_53400_at_end_of_burst.

## Open

The same tester found two routines that are admitted at the start of a transaction, and refused within it:

- One whose earlier transactions were cheap starts its first expensive one in a debt (test/bugs/containment/routine_with_cheap_first_commit_gets_53400).
- Parallel ones all start without a debt, and together exceed the overdraft of a running statement (test/bugs/containment/parallel_committing_routines_get_53400).

Waiting for the budget within the transaction was built, and both cases pass with it. But the routine then holds its row locks for the whole debt: a cheap update of one of those rows,
which succeeds today, ran into its `statement_timeout`. Making every routine wait after `COMMIT` would delay cheap ones, and letting the transaction finish would give each parallel routine a burst of its own.
