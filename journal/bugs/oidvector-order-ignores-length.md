# `oidvector` values are not ordered by length first

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `'7'::oidvector < '5 6'` gave false, and PostgreSQL true.

**Cause.** The type has the comparison and the key of an array. Released indexes store those keys, and sorts and index scans share their order.

**Fix.** The comparison and the sort key put the length first. Stored keys are unchanged, so no index is rebuilt, and the planner takes neither an order nor a range from a key column that contains an `oidvector`.
`min` and `max` keep the order of arrays, as in PostgreSQL, and return the vector's type. An independent tester (a model) of the clients found both wrong in the first version.

**Earlier attempt.** `<`, `<=`, `>` and `>=` gave `0A000` where the two orders disagree. `ORDER BY` and the comparison of rows stayed wrong.

**Cost.** Such a key column serves only equality. A released index whose predicate or expression orders two `oidvector` values must be dropped and created again.

**Tests.** `TestSQL/types/vector_order`, test/bugs/sql/oidvector_order_ignores_length and oidvector_max_uses_length_order.
