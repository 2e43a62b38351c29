# An index kept the old text of a renamed enum label

**Found by** an independent tester (a model) of applications, and a comparison of random migrations with PostgreSQL 17.

**How it showed.** After `ALTER TYPE ... RENAME VALUE`, a query through an index on `status || 'x'` missed its rows.

**Cause.** Only a cast of an enum counted as stable. Concatenation and the SQL/JSON functions print the label too.

**Fix.** An index or a generated column with one of those gives `42P17`, as in PostgreSQL.

**Cost.** Where a release has stored such an index or column, `RENAME VALUE` gives `55000` until it is dropped. An index whose label was renamed before the upgrade needs `REINDEX`.

**Tests.** `TestSQL/ddl/enum_label_volatility` and test/bugs/operations/upgraded_index_holds_enum_labels.
