# A committing loop escapes its budget

**Found by** an independent tester (a model).

**How it showed.** On the default budget, an endless procedure that commits in its loop is never throttled and never ends.

**Cause.** Each transaction of the routine has a new `costAccount` (`internal/kvclient/cost_account.go`), whose `attachProgress` reports only the cost since that
transaction began. That stays below `MinExpensiveCost`, so `Limiter.Admit` (`internal/admission/limiter.go`) never consults the expensive bucket, while `Meter.ClassifyRunningCost` counts the
whole CALL as expensive, so `MarkExpensive` empties the ceiling's bucket.

**Fix.** Three changes, of which the first bounds work of any kind:

- `Limiter.MarkExpensive` takes from the bucket of the maximum rate only what the expensive bucket accepts. So work that is charged as expensive but admitted as cheap stays within the sum of both rates.
  One report leaves at most a quarter of that bucket's burst there: without this limit, the commit of one large backfill refused cheap statements.
- A running statement whose cost is charged as expensive is admitted as expensive, in each of its transactions.
- While the expensive bucket is in debt, such a routine [waits before each further transaction](paced-routine-is-refused.md).

Refusing the routine after one burst was not built, because a long backfill in small batches would fail.

**Cost.** Beyond the burst, such a backfill runs at the base rate. An endless one is held to that rate until it is canceled.

**Tests.** `TestMaximumRateBoundsExpensiveWorkThatIsAdmittedAsCheap`, `TestCommittingLoopIsHeldToTheBaseRate`, `TestCommittingLoopAboveTheBurstFinishes` and test/bugs/containment/committing_loop_escapes_budget.

## Refusals after a `COMMIT`

An independent tester (a model) found two variants, which 063643c6 has too. Under a hard ceiling, the budget refused the confirmation of the empty transaction after the last `COMMIT`, so a retry would repeat
committed work. And assignments after a `COMMIT` were not paced, so they ran in its debt and were refused.

**Cause.** Only the interpreter knew that the routine had not been admitted again. Cost reports, and the checks before notices, errors and results, did not.

**Fix.** The meter holds that state (`internal/admission/routine.go`). Until the routine's next query or `COMMIT`, or 4,000 RU of computation, its requests are not refused and its cost stays unreported. It then waits, or is refused under a hard ceiling.
It also asks if the commit's cost has not reached home yet. Ignoring the refusals was tried first, and would let a loop of notices and commits run for ever, because a refusal is free.

**Cost.** Up to 4,000 RU run in debt after each `COMMIT`, and are then charged. One call of a builtin that announces no cost and takes over 100 ms can still be refused there.

**Tests.** `TestHardCeilingRefusesOnlyFurtherWorkOfRoutine`, `TestRoutineWaitsForTheBudgetBeforeComputationAfterItsCommit`, and routine_under_hard_ceiling_gets_53400_after_its_commit and
backfill_with_assignments_fails_halfway in test/bugs/containment.
