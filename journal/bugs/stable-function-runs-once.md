# A `STABLE` function ran once for all rows

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A column's default was a generator of random IDs that is declared `STABLE`. All rows of a statement got one ID, and `ON CONFLICT DO NOTHING` kept only the first.

**Cause.** The executor kept the value of every expression without a column and without a volatile call. The declaration allows that, but PostgreSQL calls the function for each row.

**Fix.** A call of a user's `STABLE` function is not kept, and neither is a correlated subquery that has one. A value that bounds a scan is still computed once.

**Cost.** One call for each row, and its request units. `(SELECT f())` runs once, as in PostgreSQL.

**Tests.** `TestSQL/query/repeated_evaluation` and test/bugs/sql/correlated_stable_call_is_reused.
