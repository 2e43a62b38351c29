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

## Open

An independent tester (a model) found two variants, which 063643c6 has too. No fix has been tried. Both are expected failures in test/bugs/containment.

- routine_under_hard_ceiling_gets_53400_after_its_commit: the `CALL` asks home to confirm the empty transaction after the last `COMMIT`, and the budget refuses that. A retry would repeat the work.
- backfill_with_assignments_fails_halfway: assignments after a `COMMIT` are not paced, so they run in its debt.
