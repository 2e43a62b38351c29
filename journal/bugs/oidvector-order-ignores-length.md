# `oidvector` values are not ordered by length first

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `'7'::oidvector < '5 6'` gave false, and PostgreSQL true.

**Cause.** The type has the comparison and the key of an array. Released indexes store those keys, and sorts and index scans share their order.

**Fix, in part.** `<`, `<=`, `>` and `>=` give `0A000` for two values on which the two orders disagree. Returning PostgreSQL's result was rejected: it would contradict `ORDER BY`, so that pagination by key would skip rows,
and would change which rows a stored partial index must hold.

**Cost.** These operators use no index. A stored constraint or index predicate with one of them fails for such a pair of values.

**Open.** `ORDER BY` and the comparison of rows keep the old order (test/bugs/sql/oidvector_order_ignores_length). No fix was tried for them: the right order needs another key encoding and a rebuild of indexes,
and the shared comparator cannot return an error. A refusal of the sort would also stop catalog queries that order by `proargtypes`.

**Test.** `TestOidVectorComparisonIsRefusedOnlyIfItsResultWouldDiffer`.
