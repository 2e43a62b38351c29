# A memoized call confused records of different types

**Found by** an independent tester (a model) of roles, by comparison with PostgreSQL 17. No release has it.

**How it showed.** A `STABLE` function with a `record` parameter returned the result of `ROW(1)` for `ROW(true)`.

**Cause.** The memo's key is the stored encoding of the arguments, which omits their types. Only an anonymous record can change its field types between rows.

**Fix.** A call with such an argument, or an array of them, is not memoized.

**Test.** internal/sql/sqltest/testdata/access/routine_calls.
