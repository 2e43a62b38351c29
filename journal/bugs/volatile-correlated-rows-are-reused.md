# The rows of a volatile, correlated query were reused

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A `WITH` query that calls `nextval` inside a correlated subquery gave one value to consecutive outer rows with equal values. A function's `INSERT` was skipped.

**Cause.** Buffered rows were computed again only if an outer value changed. A join's buffer of a volatile item had the same fault.

**Fix.** Such a buffer also depends on a register that counts the starts of the query or join that owns it. Everything that reads the buffer inherits that dependency.

A volatile subquery that is correlated only with a higher level uses that register too. It had run for each row of the level between, so that
`id IN (... ORDER BY random() LIMIT 2)` matched any number of rows.

**Failed attempt.** The register first counted as a column of its query, so a `LIMIT` that read the buffer gave `42P10`. A tester of the fix found that.

**Cost.** The query runs for each outer row, as in PostgreSQL.

**Test.** `TestSQL/query/repeated_evaluation`.
