# A dump loses `BEGIN ATOMIC` functions

**Found by** an independent tester (a model).

**How it shows.** A database cannot load its own `pg_dump` if a BEGIN ATOMIC or RETURN function has an upsert, reads a materialized view, or writes through INSTEAD OF.

**Cause,** as read in the code. `executor.checkFunctionBody` in `internal/sql/ddl/function_options.go` checks a standard body despite `check_function_bodies` = false. Then
`program.checkSQLStatements` in `internal/sql/plpgsql/sqlfunction.go` binds and plans each statement, which includes `mutationBinder.inferArbiters`, `mutationBinder.resolveViews` and
`planner.planTable`. PostgreSQL only analyzes the body, and does those at the call.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/dump_loses_atomic_functions.
