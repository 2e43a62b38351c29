# A deduplication by the text of `ctid` keeps another row

**Found by** an independent tester (a model).

**How it showed.** A deduplication by the text of ctid deletes the first inserted row, which PostgreSQL keeps, with no error.

**Cause.** `ctid` follows the primary key, and the binder [recognizes its text](ctid-orders-by-key.md) only within one query level.

**Fix.** `plan.Column.ContainsRowAddress` marks a query's result that is cast from a `ctid`, so its ordering gives `0A000` in subqueries of `FROM`, views, CTEs and set operations too.

**Limit.** Text that has passed through a function, a scalar subquery, a variable or a table is ordinary text.

**Tests.** `TestSQL/query/row_address`, test/bugs/sql/ctid_text_deduplication_keeps_other_row.
