# A filter above EXCEPT returned removed rows

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A filter that tells equal values apart, such as `'1 mon'` and `'30 days'`, returned a row that `EXCEPT` removes. `100 / size > 1` failed on a removed 0.

**Cause.** The planner passed the filter to both operands, where it dropped the right row.

**Fix.** As in PostgreSQL, a filter stays above `EXCEPT`.

**Cost.** Such a filter uses no index of the operands.

**Tests.** `TestSQL/query/set_operations` and `sql/except_filter_returns_removed_rows`.
