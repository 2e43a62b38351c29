# A set function was refused for a column that it did not read

**Found by** an independent tester (a model) of recent changes. It was a regression of [an earlier fix](set-function-misses-callers-writes.md); b8828e1 is right.

**How it showed.** `UPDATE parent SET visit_count = ... FROM (SELECT f())` gave `0A000` if `f` looked up one parent twice, although it read only the key.

**Cause.** The check compared whole rows with and without the caller's writes.

**Fix.** It compares the keys and the columns that the scan decodes. No further cost.

**Tests.** `TestSetFunctionIgnoresWritesThatItDoesNotRead`, test/bugs/sql/update_from_distinct_set_function_gets_0A000.
