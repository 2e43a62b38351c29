# A handler catches the conversion of its function's result

**Found by** an independent tester (a model).

**How it showed.** A PL/pgSQL function's own EXCEPTION clause catches the conversion of its RETURN value, and silently undoes the body's writes.

**Cause.** `bodyParser.parseReturn` in `internal/sql/plpgsql/return.go` calls `frame.evaluateResult`, which converts to the result type while the enclosing handlers are
active.

**Fix.** Under a handler of its own call, `RETURN` keeps the value and its type, and `frame.runBody` converts it after the outermost block.

**Regression.** An independent tester (a model) found that the first fix kept the type of a `RETURN` whose cursor loop then failed, and read the handler's result as that type.
Every `RETURN` now replaces the type.

**Tests.** `TestSQL/plpgsql/result_conversion`, test/bugs/sql/handler_catches_result_conversion, test/bugs/sql/handler_result_has_type_of_failed_return.
