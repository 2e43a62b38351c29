# A repeated subquery was refused in `GROUP BY` and `DISTINCT`

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `42803` or `42P10` for valid queries that query builders write, and `0A000` for a view that groups by such a column.

**Cause.** Subqueries were compared by pointer.

**Fix.** In a query with `GROUP BY` or `DISTINCT`, the binder links a subquery to an earlier one with the same syntax tree and the
same outer columns, and the comparison follows that link.

**Failed attempt.** The first version also linked two volatile subqueries of a select list, and `GROUP BY` merged them. A tester of the fix
found that. A volatile subquery is now linked only from a key.

**Cost.** Other queries do no such comparison.

**Tests.** test/bugs/sql/repeated-subquery and `TestSQL/query/expression_identity`.
