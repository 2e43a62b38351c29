# A failed statement sets `FOUND`

**Found by** an independent tester (a model).

**How it shows.** In PL/pgSQL, FOUND is true and ROW_COUNT is 1 after an INSERT whose unique or foreign key violation was caught.

**Cause,** as read in the code. `frame.runStatement` in `internal/sql/plpgsql/statement.go` (also `parsePerform`, `runDynamic` and `frame.returnQuery`) stores `rowCount` and calls `setFound`
even if err is not nil. `frame.runQuery` in `fragment.go` returns `cursor.GetRowCount()` together with the error of `checkTransaction`, which reports key violations only after the rows have
been counted.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/failed_insert_sets_found.
