# A volatile condition made a join hash the large table

**Found by** an independent tester (a model), in a review of [the placement of volatile conditions](volatile-filter-runs-for-each-joined-row.md). No release had it.

**How it showed.** A join of 20 accounts with 150,000 events got `53200` if the accounts had a condition on `clock_timestamp()` or a volatile function.

**Cause.** The join had to start with the accounts, and was not allowed to buffer them, because the condition shared its result only between consecutive rows.

**Fix.** Above an inner join that buffers the numbered rows, the condition keeps its result for each number. A left join may buffer an input with stateful calls if it would otherwise
buffer a whole measured table, and the statement has no write, row lock, row limit or change of a run-time parameter.

**Cost.** 40 bytes for each buffered row that the condition tests. Such a left join makes all its calls before its first row, as PostgreSQL's right hash join does.
Any other left join above a stateful call still buffers its right table.

**Tests.** `TestVolatileConditionLetsJoinBufferSmallTable`, `TestSQL/dml/stateful_calls` and `sql/volatile_filter_hashes_large_table`.
