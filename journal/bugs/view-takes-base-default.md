# A write through a view stored another default than PostgreSQL

**Found by** a comparison of random writes with PostgreSQL 17, and its regression files.

**How it showed.** `UPDATE view SET c = DEFAULT` stored the table's default, where PostgreSQL stores the view's, or else NULL. An insert stored the table's
default, where PostgreSQL prefers that of the column's domain. The default of a computed view column was ignored.

**Cause.** One rule served inserts and updates, and it looked only at the views' own defaults.

**Fix.** PostgreSQL's rules, and `0A000` for the computed column. A generated or identity column can still be set to `DEFAULT` through a view, which PostgreSQL refuses.

**Test.** `TestSQL/dml/view_defaults`.
