# A portal's batches escape the budget

**Found by** an independent tester (a model).

**How it showed.** A runaway query that is fetched through a portal is never throttled, and exceeds even `max_ru_per_second`.

**Cause.** `Meter.SwitchStatement` (`internal/admission/classifier.go`) classifies each such batch as expensive, so `Limiter.MarkExpensive` takes its cost out of the
ceiling's bucket. `Executor.ResumePortal` (`internal/sql/command/executor.go`) names no text, and the batch stays below `MinExpensiveCost`, so `Limiter.Admit` never consults the expensive
bucket. No bucket applies.

**Fix.** Each batch of a portal is named and admitted as a later statement of its transaction, as a `FETCH` is. The [maximum rate](committing-loop-escapes-budget.md) also bounds work that has no name.

**Cost.** Beyond the burst, an export in expensive batches is delayed to the base rate.

**Tests.** `TestPortalBatchesAreHeldToTheBaseRateAndSpareOtherStatements` and test/bugs/containment/portal_batches_escape_budget.
