# A function's result retained the value that it is a substring of

**Found by** an independent tester (a model).

**How it showed.** A function that returned a short prefix of a large text took the query node past its `--memory`, through its remembered results or the current row of an idle cursor.

**Cause.** A result was charged its own length, but shared the memory of its source, whose charge ended with the call.

**Fix.** `callUserFunction`, `RETURN NEXT`, `RETURN QUERY` and a loop's buffer copy their values. A cursor of `OPEN` retained the routine's variables in the same way, so it keeps charged copies of those that it uses.

**Cost.** One copy of each result, and of the parameters of such a cursor.

**Tests.** `TestFunctionResultDoesNotRetainItsSource`, `TestOpenCursorIsChargedForItsParameters`, containment/memoized_result_retains_source_value and containment/cursor_row_retains_source_value.

## Regression

Copying every result below half of its arguments made `document -> 'labels' ->> key` 20 times slower, as an independent tester (a model) showed (test/bugs/sql/nested_jsonb_lookup_exceeds_budget).
Only a result below 1/32 is copied now. A variable can therefore retain up to 32 times its charge, which only the watchdog bounds.
