# A view renamed the fields of a whole row

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** In a view, `to_jsonb` of a subquery with two columns named `id` had the keys `id` and `id_1`.

**Cause.** Stored text gave each column of a subquery a unique alias, which also names the field of its whole row.

A tester of the fix found three siblings. An alias replaced the name in a column definition of `ROWS FROM`, so `jsonb_to_recordset` gave NULL. `(row).*` gave
the first of two fields with one name twice. A join's row whose first field is named `f1` lost its other names.

**Fix.** A subquery whose whole row is used keeps its names, and so do column definitions and a join's row.

**Cost.** A view that also reads a repeated name through `*` gets `0A000`. An existing view must be created again.

**Tests.** `TestSQL/ddl/stored_types` and `TestStatementsWhoseResultWouldDifferAreRefused`.
