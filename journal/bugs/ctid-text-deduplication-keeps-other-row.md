# A deduplication by the text of `ctid` keeps another row

**Found by** an independent tester (a model).

**How it showed.** A deduplication by the text of ctid deletes the first inserted row, which PostgreSQL keeps, with no error.

**Cause.** `ctid` follows the primary key, and the binder [recognizes its text](ctid-orders-by-key.md) only within one query level.

**Fix.** `plan.Column.ContainsRowAddress` marks a query's result that is cast from a `ctid`, so its ordering gives `0A000` in subqueries of `FROM`, views, CTEs and set operations too.
A tester then ordered it after a function, a scalar subquery, `VALUES` and `unnest`. The mark now follows every result but a boolean, a count and one that is taken from a whole row.
Numbers were exempt until a third tester ordered the digits of a `ctid` (test/bugs/sql/ctid_digits_are_ordered). The mark also refuses harmless orders, such as by `md5(ctid::text)`.

**Cost.** A function with a quoted body that orders such a column gives `0A000` after the upgrade. A view or `BEGIN ATOMIC` function that does so keeps working, but its dump does not load.
An independent tester (a model) found this, and the changelog has the upgrade step: order by a column instead.

**Tests.** `TestSQL/query/row_address`, test/bugs/sql/ctid_text_deduplication_keeps_other_row.

## Open

Text that has been stored in a table or a variable is ordinary text, so a deduplication by it still keeps another row than PostgreSQL does (the expected failure test/bugs/sql/ctid_text_is_ordered_after_function_or_table).
PostgreSQL's result needs the order of insertion, which is not stored. Refusing to store the text would break the scripts that only compare it for equality, which work correctly.
An independent tester (a model) checked this, and saw no fix that breaks no working program.
