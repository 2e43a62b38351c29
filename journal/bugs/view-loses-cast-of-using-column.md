# A view over `JOIN ... USING` lost the cast of the merged column

**Found by** the model that was fixing the SQL layer, in a rerun of PostgreSQL's regression files.

**Symptom.** With `integer` on one side and `numeric` on the other, the view returned an integer where its catalog entry said
numeric, and `key / 2` was an integer division. A `BEGIN ATOMIC` body had the same fault.

**Cause.** Stored text prints a merged column as its expression, and omits implicit casts, which binding normally inserts again.

**Fix.** The cast is printed. An inner join takes the side that needs no cast, as PostgreSQL does. A new view whose stored text
binds to other column types gives `0A000`. The result columns of an existing view are converted to their declared types.

**Cost.** An expression over such a column in an existing view or body keeps its wrong type until the object is created again,
because the stored text no longer shows the cast.

**Tests.** `TestSQL/ddl/views`.
