# A row subquery ran for each column

**Found by** an independent tester (a model) of recent changes. It was a regression of an earlier fix; b8828e1 is right.

**How it showed.** `SET (a, b) = (SELECT ... f(t.id))` called a `STABLE` function for each column, and could store values that disagree.

**Cause.** Such a subquery now runs on every evaluation, but only a volatile one stored its row.

**Fix.** Both store it.

**Tests.** test/bugs/sql/stable_row_subquery_runs_per_column.
