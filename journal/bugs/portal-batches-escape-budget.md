# A portal's batches escape the budget

**Found by** an independent tester (a model).

**How it shows.** A runaway query that is fetched through a portal is never throttled, and exceeds even `max_ru_per_second`.

**Cause,** as read in the code. `Meter.SwitchStatement` (`internal/admission/classifier.go`) classifies each such batch as expensive, so `Limiter.MarkExpensive` takes its cost out of the
ceiling's bucket. `Executor.ResumePortal` (`internal/sql/command/executor.go`) names no text, and the batch stays below `MinExpensiveCost`, so `Limiter.Admit` never consults the expensive
bucket. No bucket applies.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/portal_batches_escape_budget.
