# A committing loop escapes its budget

**Found by** an independent tester (a model).

**How it shows.** On the default budget, an endless procedure that commits in its loop is never throttled and never ends.

**Cause,** as read in the code. Each transaction of the routine has a new `costAccount` (`internal/kvclient/cost_account.go`), whose `attachProgress` reports only the cost since that
transaction began. That stays below `MinExpensiveCost`, so `Limiter.Admit` (`internal/admission/limiter.go`) never consults the expensive bucket, while `Meter.ClassifyRunningCost` counts the
whole CALL as expensive, so `MarkExpensive` empties the ceiling's bucket.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/committing_loop_escapes_budget.
