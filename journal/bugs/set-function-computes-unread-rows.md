# A set-returning SQL function computed rows that nobody read

**Found by** the manual's list of differences.

**How it showed.** `SELECT f() LIMIT 2` had the side effects and the errors of all rows of `f`.

**Cause.** Every routine ran to its end and returned a list. PostgreSQL suspends an SQL function in a select list after each row of its final `SELECT`.

**Fix.** Such a call hands the cursor of its final query to the caller, which resumes it under the function's `SET` clauses.

**Cost.** The `SET` clauses are applied once per row.

**Tests.** `TestSQL/query/suspended_set_functions`, test/bugs/sql/set_function_under_limit.
