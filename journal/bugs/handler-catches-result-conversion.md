# A handler catches the conversion of its function's result

**Found by** an independent tester (a model).

**How it shows.** A PL/pgSQL function's own EXCEPTION clause catches the conversion of its RETURN value, and silently undoes the body's writes.

**Cause,** as read in the code. `bodyParser.parseReturn` in `internal/sql/plpgsql/return.go` calls `frame.evaluateResult`, which converts to the result type while the enclosing handlers are
active.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/handler_catches_result_conversion.
