# A dump loses `BEGIN ATOMIC` functions

**Found by** an independent tester (a model).

**How it showed.** A database cannot load its own `pg_dump` if a BEGIN ATOMIC or RETURN function has an upsert, reads a materialized view, or writes through INSTEAD OF.

**Cause.** `executor.checkFunctionBody` in `internal/sql/ddl/function_options.go` checks a standard body despite `check_function_bodies` = false. Then
`program.checkSQLStatements` in `internal/sql/plpgsql/sqlfunction.go` binds and plans each statement, which includes `mutationBinder.inferArbiters`, `mutationBinder.resolveViews` and
`planner.planTable`. PostgreSQL only analyzes the body, and does those at the call.

**Fix.** `check_function_bodies = off` now skips the planning of a standard body too, which is still bound when it is stored. With the check on, a missing unique index for `ON CONFLICT` and an unpopulated materialized view are errors of the call, as in PostgreSQL, also for a quoted body.

**Tests.** `TestSQL/ddl/function_validation`, test/bugs/sql/dump_loses_atomic_functions.
