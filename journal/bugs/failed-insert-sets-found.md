# A failed statement sets `FOUND`

**Found by** an independent tester (a model).

**How it showed.** In PL/pgSQL, FOUND is true and ROW_COUNT is 1 after an INSERT whose unique or foreign key violation was caught.

**Cause.** `frame.runStatement` in `internal/sql/plpgsql/statement.go` (also `parsePerform`, `runDynamic` and `frame.returnQuery`) stores `rowCount` and calls `setFound`
even if err is not nil. `frame.runQuery` in `fragment.go` returns `cursor.GetRowCount()` together with the error of `checkTransaction`, which reports key violations only after the rows have
been counted.

**Fix.** Statements, `PERFORM`, `EXECUTE`, `FETCH`, loops and `RETURN QUERY` record their outcome only after a success. As in PostgreSQL, the errors of `INTO` and `STRICT` follow that
record.

**Tests.** `TestSQL/plpgsql/failed_row_count`, test/bugs/sql/failed_insert_sets_found.
