# A view with a constant key of `ROLLUP` changed its rows at an upgrade

**Found by** an independent tester (a model) of upgrades. It was a regression of the [fix for constant keys](constant-grouping-key-nulls-other-constants.md).

**How it showed.** A view of b8828e1 with `GROUP BY ROLLUP (1, region)` returned NULL for its constant in the subtotal. With `DISTINCT` and `ORDER BY`, it gave `42P10`,
and `pg_dump` failed.

**Cause.** The stored text repeats the constant in each set. Its first occurrence gave the result column an identity, so that the later ones no longer matched
that column, and became another key. A statement that was written so had the same fault.

**Fix.** A constant matches the first result column that equals it, with or without an identity. A sibling: a view that groups by the second of two equal
columns stored the expression, which denotes the first. It now stores the position. An existing view of that kind keeps its wrong rows until it is created again,
because its text does not say which column was meant.

**Tests.** `TestSQL/query/repeated_grouping_keys`, test/bugs/operations/upgraded_view_changes_rollup_rows.
