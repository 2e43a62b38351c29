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

**Tests.** test/bugs/sql/constant_grouping_key_nulls_other_constants, `TestSQL/query/constant_grouping_keys`,
test/bugs/sql/constant_grouping_key_replaces_equal_constants.
