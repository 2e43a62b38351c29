# A routine could not create a `BEGIN ATOMIC` function

**Found by** an independent tester (a model) of the clients.

**How it showed.** `CREATE FUNCTION ... BEGIN ATOMIC` in a `DO` block gave `42601`.

**Cause.** PL/pgSQL ended the statement at the body's first semicolon.

**Fix.** The parser counts `BEGIN ATOMIC`, `CASE` and `END` within a `CREATE` statement.

**Tests.** `TestSQL/plpgsql/nested_transaction_ends` and test/bugs/sql/routine_cannot_create_atomic_function.
