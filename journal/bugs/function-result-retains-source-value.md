# A function's result retains the value that it is a substring of

**Found by** an independent tester (a model).

**How it shows.** A STABLE function that returns a short prefix of a stored text takes the query node past its `--memory`. The current row of an idle cursor retains the large value that one
of its columns is a substring of, outside the memory accounts.

**Cause,** as read in the code. A result is charged its own length, and is not cloned, so it retains the whole value. That holds for the results that `callMemo.callFunction` stores
(`internal/sql/exec/call_memo.go`), and, without a memo, for a cursor's current row (`internal/sql/plpgsql/return.go`).

**Open.** No fix has been tried.

**Tests.** The expected failures test/bugs/containment/memoized_result_retains_source_value and test/bugs/containment/cursor_row_retains_source_value.
