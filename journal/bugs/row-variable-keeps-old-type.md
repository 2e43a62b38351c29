# A row variable kept its type after `ALTER TABLE`

**Found by** an independent tester (a model) of SQL results.

**Symptom.** A block that declared `t%ROWTYPE` and then altered `t` read the values of other columns, without an error.

**Cause.** The type was fixed when the body was compiled, and rows are assigned by position.

**Fix.** A frame remembers the catalog of its variable types. When that has changed, it looks each type up by OID and converts the
values by column ID, also in arrays. Enums get their new labels in the same way.

**Cost.** One pointer comparison per PL/pgSQL statement.

**Tests.** test/bugs/sql/stale-row-variable and `TestSQL/plpgsql/schema_changes`.
