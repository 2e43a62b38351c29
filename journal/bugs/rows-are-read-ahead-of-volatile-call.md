# Rows were read ahead of a volatile call

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** `DELETE FROM revision WHERE count_revisions(document_id) > 1` deleted every revision, where PostgreSQL keeps the last. `INSERT ... SELECT` and `MERGE`
repeated the values of `get_next_number()`. After `set_config` for each row, all defaults had the last row's user.

**Cause.** Row locks, lookup joins, correlated subqueries and `INSERT` read up to 256 rows of their input before the first reached its consumer. Only set functions shortened
the batch. A hash join could buffer a volatile outer input, and storage tested a filter with the value that `current_setting` had at the first request.

**Fix.** `Binding.HasStatefulCalls` marks a statement that calls a volatile user function, `set_config`, `currval`, `lastval`, `setval` or an advisory lock function. In such a statement,
only immutable expressions are evaluated ahead. Their input is read at one savepoint, so no call can tell when.

**Rejected.** Single rows throughout such a statement. `SELECT f(a.id) FROM a JOIN b ...` would take a round trip per row, because functions are volatile by default.

**Cost.** In such a statement, a lock or a lookup above an expression that is not immutable takes one round trip per row, and storage does not test a filter on a stable value.

**Tests.** `TestSQL/dml/stateful_calls`, `TestVolatileWrites`, `sql/volatile_filter_runs_before_writes`, `sql/lookahead_runs_volatile_filter_early`, `sql/merge_source_misses_earlier_inserts`
and `roles/insert_default_reads_setting_of_last_row`.
