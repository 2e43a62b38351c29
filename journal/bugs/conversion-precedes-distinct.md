# `DISTINCT` compared values after their conversion

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `SELECT DISTINCT` as an operand of `UNION` or as a function's body returned too many or too few rows if the result
had another type.

**Cause.** The conversion replaced the target expression. A volatile sort key was then also evaluated twice.

**Fix.** The target keeps its unconverted expression, and the planner converts after `DISTINCT` and the sort. Wrapping the query
in the binder would have changed the stored text of views.

**Cost.** None.

**Tests.** test/bugs/sql/cast-under-distinct and `TestSQL/query/expression_identity`.
