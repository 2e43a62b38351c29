# A dynamic `CALL` committed its caller's writes

**Found by** an independent tester (a model) of the clients.

**How it showed.** A procedure that `EXECUTE` or a `FOR` loop had called could commit, where PostgreSQL gives `2D000`. The loop then gave `XX000`, after that commit. A `STABLE` function stored writes through `CALL`.

**Cause.** `CALL` is planned as a query of a function, which did not record where it stands.

**Fix.** The plan of a routine's `CALL` is atomic unless it is a statement of the body, and a function that is not volatile refuses it. A dynamic `DO` is atomic too.

**Tests.** `TestSQL/plpgsql/nested_transaction_ends`, test/bugs/sql/dynamic_call_commits_enclosing_transaction, stable_function_writes_through_call and stable_function_writes_through_loop_over_call.
