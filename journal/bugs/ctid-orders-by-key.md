# A deduplication by `ctid` deleted other rows than in PostgreSQL

**Found by** a review (a model) of apps' migrations.

**Cause.** `ctid` is derived from the row's key. PostgreSQL's follows the heap, which is usually the order of insertion.

**Fix.** Sort keys, `<`, `<=`, `>`, `>=`, `min`, `max`, `least` and `greatest` of a `ctid` give `0A000` at binding. Equality and grouping work as before.
Storing an insertion order would add a counter to every write, and would still differ after PostgreSQL's updates and vacuums.

**Cost.** `WHERE ctid NOT IN (SELECT min(ctid) ...)` is refused even where any duplicate would do. The hint names `row_number()`.

**Second fix.** The first fix marked a `ctid` by the pointer of its type `text`. Arrays, rows and table columns lost that marker, so `unnest(array_agg(ctid))` and
`CREATE TABLE ... AS SELECT ctid` were still ordered by key. `ctid` now has the type `tid`, and the binder refuses to order any type that contains it.
Stored definitions keep working, because `tid` converts to `text` implicitly. Text that a function has made from a `tid` is ordinary text;
PostgreSQL's order of that text, in which `(0,10)` precedes `(0,2)`, is not the order of insertion either.

**Tests.** `TestSQL/query/row_address`, test/bugs/sql/ctid-deduplication.
