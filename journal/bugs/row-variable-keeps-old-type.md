# A row variable kept its type after `ALTER TABLE`

**Found by** an independent tester (a model) of SQL results.

**Symptom.** A block that declared `t%ROWTYPE` and then altered `t` read the values of other columns, without an error.

**Cause.** The type was fixed when the body was compiled, and rows are assigned by position.

**Fix.** A frame remembers the catalog of its variable types. When that has changed, it looks each type up by OID and converts the
values by column ID, also in arrays. Enums get their new labels in the same way.

**Failed attempt.** At first a running `FOR` loop assigned its remaining rows by position to the new type. It now converts them through the
type that it started with, and a `FETCH` of a dropped column into a row variable gives `55006`.

**Cost.** One pointer comparison per PL/pgSQL statement.

**Tests.** test/bugs/sql/stale-row-variable, `TestLoopKeepsColumnPositionsOfItsQuery` and `TestSQL/plpgsql/schema_changes`.
