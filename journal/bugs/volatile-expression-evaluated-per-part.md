# A volatile subquery ran once per column

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `SET (a, b) = (SELECT ... ORDER BY random() LIMIT 1)` stored one row's ID with another's name. `volatile() IN
(subquery)` evaluated its left side for each row of the subquery.

**Cause.** Each column read a field of the same subquery expression, which is never cached if it is volatile. A volatile
comparison was never hashed.

**Fix.** The row is evaluated into a register, before the assignments or the comparison. `IN` hashes the subquery whatever its
left side is.

**Cost.** None.

**Tests.** test/bugs/sql/row-subquery-per-column and `TestSQL/query/volatility`.
