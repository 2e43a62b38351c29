# A constant grouping key made other constants NULL

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A constant key of grouping sets turned equal constants into NULL.

**Cause.** Keys are matched by equality.

**Fix.** The key of a result column gets an identity of its own, unless `GROUPING` names the constant before `ORDER BY`. A constant inside an expression is
never the key.

**Not copied.** PostgreSQL 17 drops a constant from the keys of `DISTINCT` and `ORDER BY` even if a grouping set makes it NULL. It then omits distinct rows, and which ones
depends on its plan: the same key gave the constant in one query and NULL in another. That result cannot be copied. `DISTINCT ON` such a key gives `0A000`,
except in a stored view. `SELECT DISTINCT` and `ORDER BY` keep the result of the SQL standard, because released views that use them must restore from a dump.

With `sale` holding the regions `a` and `b`, PostgreSQL 17 gave these rows:

| Query | Default | `enable_hashagg = off` |
| --- | --- | --- |
| `SELECT DISTINCT 7 k, count(*) FROM sale GROUP BY ROLLUP (k, region) ORDER BY 2` | `(7, 1), (NULL, 2)` | `(7, 1), (7, 2)` |
| `SELECT 7 k, region FROM sale GROUP BY ROLLUP (k, region) ORDER BY k NULLS FIRST, region` | `(NULL, NULL)` is third | It is fourth |

The number of distinct rows and the size of a partition differ too (test/bugs/sql/rollup_constant_key_is_distinct, for which PostgreSQL 18.6 gives the same result as baltradb). A refusal would have to exempt `CREATE VIEW`, so the
difference would remain, and it would fail queries for which b8828e1 gives the standard's result.

**Tests.** test/bugs/sql/constant_grouping_key_nulls_other_constants, `TestSQL/query/constant_grouping_keys`,
test/bugs/sql/constant_grouping_key_replaces_equal_constants.
