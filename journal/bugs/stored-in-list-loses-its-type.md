# A stored `IN` list lost its type

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** `rate IN (0.07, 0.19)` on a `real` column was false for 0.07 in a view, generated column, partial index or check. A `DELETE` through a view
removed valid rows, and a unique index admitted a duplicate.

**Cause.** The items take their common type from the left operand too. Stored text has the form `= ANY (ARRAY[...])` and omits implicit casts, so the items
were bound again as `numeric`, and compared as `double precision`.

**Fix.** The casts of the items are explicit, like that of a merged column of a join.

**Cost.** None for new objects. Older text cannot be told from an `ARRAY` that the user wrote, so such an object must be created again. CHANGELOG.md has the step.

**Test.** `TestSQL/ddl/stored_types`.
