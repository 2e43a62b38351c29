# Rows were read ahead of a volatile call

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** `DELETE FROM revision WHERE count_revisions(document_id) > 1` deleted every revision, where PostgreSQL keeps the last. `INSERT ... SELECT` and `MERGE`
repeated the values of `get_next_number()`. After `set_config` for each row, all defaults had the last row's user.

**Cause.** Row locks, lookup joins, correlated subqueries and `INSERT` read up to 256 rows of their input before the first reached its consumer. Only set functions shortened
the batch. A hash join could buffer a volatile outer input, and storage tested a filter with the value that `current_setting` had at the first request.

**Fix.** `Binding.HasStatefulCalls` marks a statement that calls a volatile user function, `set_config`, `currval`, `lastval`, `setval` or an advisory lock function. In such a statement,
no volatile expression is evaluated ahead. A stable one is, unless a call can change a run-time parameter or the catalog (`ChangesStableValues`), because it reads one savepoint.
That flag is also set if a `STABLE` function or a domain's check reaches `set_config`, a write, or a volatile read of a table that the statement can write. It also keeps the planner from
testing a stable branch of an `OR` only once. The binder finds these effects by the names in function bodies, and follows views, policies, checks, defaults and triggers.
Calls in a common table without `FROM` stop counting once it has its row, as do [other single calls](single-stateful-call-ends-batches.md).

**Rejected.** Single rows throughout such a statement. `SELECT f(a.id) FROM a JOIN b ...` would take a round trip per row, because functions are volatile by default.
The first version evaluated only immutable expressions ahead, and considered only direct calls. A tester (a model) showed that a write of 20,000 rows with a filter on `now()` then
exceeded the default budget, and that a `STABLE` wrapper hid the call.

**Cost.** In such a statement, a lock or a lookup above such an expression takes one round trip per row, and under `ChangesStableValues` storage does not test a filter on a stable value.
The first compilation of a call [scans the bodies](compilation-scans-reachable-routines.md) of the functions that it can reach. The scan misses a name that a non-volatile function computes for `EXECUTE`, and the triggers of a referential action.

**Tests.** `TestSQL/dml/stateful_calls`, `TestStatefulCallKeepsBatchesThatItCannotAffect`, `sql/stateful_statement_exceeds_budget`, `sql/stable_wrapper_hides_stateful_call`,
`TestVolatileWrites`, `sql/volatile_filter_runs_before_writes`, `sql/lookahead_runs_volatile_filter_early`, `sql/merge_source_misses_earlier_inserts`
and `roles/insert_default_reads_setting_of_last_row`.
