# `currval` in an `INSERT` returned the ID of the previous row

**Found by** an independent tester (a model) of SQL results.

**Symptom.** A row that stores its own serial ID got the one before, or `55000`.

**Cause.** Defaults are filled in after the written values, so that one request advances a sequence for a batch. PostgreSQL
evaluates a single row in column order.

**Fix.** If a value calls a sequence function, a user function, `set_config` or a subquery, the binder adds the defaults to the
row and sorts it by column. `MERGE` does the same, `DEFAULT` in a longer `VALUES` list stays in its place, and `SET` lists are
always sorted.

**Cost.** Such a `VALUES` list with `DEFAULT` takes its sequence values row by row.

**Tests.** test/bugs/sql/insert-default-order and `TestSQL/query/volatility`.
