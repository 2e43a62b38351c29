# A `STABLE` call was reused behind a view, a `WITH` query or a nested subquery

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** A function that is declared `STABLE` but draws a new value gave one value to consecutive outer rows with equal columns.

**Cause.** Views and references to `WITH` queries did not report their calls to the [enclosing subquery](stable-function-runs-once.md), and only volatile queries had a [start counter](volatile-correlated-rows-are-reused.md).

**Fix.** Both report them, and a query with such a call depends on the counter.

**Cost.** One call for each outer row. An `EXISTS` or `IN` that contains such a subquery over the outer row does not become a join.

**Open.** PostgreSQL merges a simple view into its query, so it calls the function for each use of the column, unless its plan hashes the view first. Here a column has one register.
Copying that would need the merging, and would change only the results of a mislabeled function (test/bugs/sql/stable_column_of_view_runs_once).

**Test.** `TestSQL/query/stable_calls_in_subqueries`.
