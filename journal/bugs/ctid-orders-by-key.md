# A deduplication by `ctid` deleted other rows than in PostgreSQL

**Found by** a review (a model) of apps' migrations.

**Cause.** `ctid` is derived from the row's key. PostgreSQL's follows the heap, which is usually the order of insertion.

**Fix.** Sort keys, `<`, `<=`, `>`, `>=`, `min`, `max`, `least` and `greatest` of a `ctid` give `0A000` at binding. Equality and grouping work as before.
Storing an insertion order would add a counter to every write, and would still differ after PostgreSQL's updates and vacuums.

**Cost.** `WHERE ctid NOT IN (SELECT min(ctid) ...)` is refused even where any duplicate would do. The hint names `row_number()`.
`ctid` is still of type `text`, so a value that has passed through a function, a variable or a table is ordered as text.

**Tests.** `TestSQL/query/row_address`, test/bugs/sql/ctid-deduplication.
