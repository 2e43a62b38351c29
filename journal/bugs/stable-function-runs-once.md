# A `STABLE` function ran once for all rows

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A column's default was a generator of random IDs that is declared `STABLE`. All rows of a statement got one ID, and `ON CONFLICT DO NOTHING` kept only the first.

**Cause.** The executor kept the value of every expression without a column and without a volatile call. The declaration allows that, but PostgreSQL calls the function for each row.

**Fix.** A call of a user's `STABLE` function is not kept. A value that bounds a scan is still computed once.

**Cost.** One call for each row, and its request units. `(SELECT f())` runs once, as in PostgreSQL.

**Test.** `TestSQL/query/repeated_evaluation`.
