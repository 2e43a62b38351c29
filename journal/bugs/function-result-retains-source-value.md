# A function's result retained the value that it is a substring of

**Found by** an independent tester (a model).

**How it showed.** A function that returned a short prefix of a large text took the query node past its `--memory`, through its remembered results or the current row of an idle cursor.

**Cause.** A result was charged its own length, but shared the memory of its source, whose charge ended with the call.

**Fix.** `callUserFunction`, `RETURN NEXT`, `RETURN QUERY` and a loop's buffer copy their values.

**Cost.** One copy of each result.

**Tests.** `TestFunctionResultDoesNotRetainItsSource`, containment/memoized_result_retains_source_value and containment/cursor_row_retains_source_value.
