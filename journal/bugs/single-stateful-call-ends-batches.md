# A stateful call that runs once ended all batches

**Found by** an independent tester (a model), in a review of [the order of stateful calls](rows-are-read-ahead-of-volatile-call.md). No release had it.

**How it showed.** Writes of 20,000 rows got `53400` with `WHERE tenant_id = (SELECT get_tenant_id())`, with `FROM set_config(...)`, or below `SELECT setval(..., max(id))`.

**Cause.** Every call outside a common table without `FROM` set `Binding.RepeatsStatefulCalls`.

**Fix.** The calls of an uncorrelated scalar subquery, and of a scalar function in the top-level `FROM`, count only until that has run. Those in the select list of a top-level query
of one row, outside its aggregates and subqueries, do not count.

**Cost.** If such a select list reads only a part of a data-modifying common table before its call, that table can be one batch ahead.

**Tests.** `TestStatefulCallKeepsBatchesThatItCannotAffect`, `TestSQL/dml/stateful_calls`, `sql/single_call_locks_each_row` and `sql/setval_after_import_exceeds_budget`.
