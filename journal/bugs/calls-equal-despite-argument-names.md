# Calls that differ in argument names counted as equal

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `make_interval(days => n)` and `make_interval(hours => n)` were merged as aggregates and grouping keys, and an index
on one answered for the other, also in a `DELETE`.

**Cause.** The comparison of expressions ignored to which parameters the arguments of a built-in go, and `VARIADIC`.

**Fix.** It compares both. Aggregates with a volatile `FILTER` or `ORDER BY` were merged too, and no longer are.

**Cost.** None.

**Tests.** test/bugs/sql/named-arguments-equal and `TestSQL/query/expression_identity`.
