# A view renamed the fields of a whole row

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** In a view, `to_jsonb` of a subquery with two columns named `id` had the keys `id` and `id_1`.

**Cause.** Stored text gave each column of a subquery a unique alias, which also names the field of its whole row.

**Fix.** A subquery whose whole row is used keeps its names.

**Cost.** A view that also reads such a column through `*` gets `0A000`. An existing view must be created again.

**Tests.** `TestSQL/ddl/stored_types` and `TestStatementsWhoseResultWouldDifferAreRefused`.
