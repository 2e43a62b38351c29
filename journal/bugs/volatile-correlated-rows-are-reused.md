# The rows of a volatile, correlated query were reused

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A `WITH` query that calls `nextval` inside a correlated subquery gave one value to consecutive outer rows with equal values. A function's `INSERT` was skipped.

**Cause.** Buffered rows were computed again only if an outer value changed. A join's buffer of a volatile item had the same fault.

**Fix.** Such a buffer also depends on a register that counts the starts of the query or join that owns it. Everything that reads the buffer inherits that dependency.

**Cost.** The query runs for each outer row, as in PostgreSQL.

**Test.** `TestSQL/query/repeated_evaluation`.
