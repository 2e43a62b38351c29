# A `STABLE` call was reused behind a view, a `WITH` query or a nested subquery

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** A function that is declared `STABLE` but draws a new value gave one value to consecutive outer rows with equal columns.

**Cause.** Views and references to `WITH` queries did not report their calls to the [enclosing subquery](stable-function-runs-once.md), and only volatile queries had a [start counter](volatile-correlated-rows-are-reused.md).

**Fix.** Both report them, and a query with such a call depends on the counter.

**Cost.** One call for each outer row. An `EXISTS` or `IN` that contains such a subquery over the outer row does not become a join.

**Documented difference.** A view's column is [computed once for all its uses](stable-view-column-runs-once.md).

**Test.** `TestSQL/query/stable_calls_in_subqueries`.
