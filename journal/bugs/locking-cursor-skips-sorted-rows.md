# A locking cursor skips rows that PostgreSQL has already sorted

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A cursor over a sorted `FOR UPDATE` subquery skipped rows that its block updated after the first `FETCH`, where PostgreSQL and b8828e1 return them.
With a join and `LIMIT`, skipped rows counted toward the limit.

**Cause.** From reading the code: the planner omits the sort, so the filter for changed rows stays lazy.

**Open.** No fix has been tried.

**Test,** expected to fail: test/bugs/sql/locking_cursor_skips_sorted_rows.
