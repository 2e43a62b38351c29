# A query over a volatile view was cached or inlined

**Found by** an independent tester (a model) of SQL results.

**Symptom.** A correlated subquery over a view with `gen_random_uuid()` stored one value in all rows, and a common table ran once
per reference.

**Cause.** Stored text is bound without the enclosing scope, so it marked no enclosing query as volatile. The same held for a
parameter's default.

**Fix.** Both record their volatility in the enclosing scope.

**Cost.** None.

**Tests.** test/bugs/sql/view-volatility and `TestSQL/query/volatility`.
