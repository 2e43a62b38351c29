# A view's `STABLE` column is computed once for all its uses

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it shows.** If a view's column `n` calls a function that is declared `STABLE` but draws a new value, `SELECT n, n` gives `1, 1`, and PostgreSQL `1, 2`. A function that is really stable gives the same rows in both.

**Cause.** PostgreSQL merges a simple view into its query. Here the view is planned as a subquery, and a column has one register.

**Attempt, undone.** The binder replaced a reference to such a column by its call, if that had no arguments. That passed the case, and gave PostgreSQL's number of calls in three of the five statements that differed.
It corrupted view definitions: `CREATE VIEW x AS SELECT n FROM v` was printed by `pg_get_viewdef` as `SELECT f() AS n FROM v`. A call with arguments reads registers inside the view, and stayed wrong.

Merging views in the planner would avoid both, and was not tried. `0A000` would refuse ordinary views over correctly declared functions.

**Test.** test/bugs/sql/stable_column_of_view_runs_once asserts this as a documented difference. PostgreSQL also gives `1, 1` for a view that it does not merge, such as one with `OFFSET 0`.
