# A trigger on a generated column missed an update

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `AFTER UPDATE OF total` did not fire when a `BEFORE` trigger changed an input of `total`.

**Cause.** Only the assigned columns counted.

**Fix.** As in PostgreSQL, every update counts if the table has a `BEFORE UPDATE` row trigger.

**Cost.** None.

**Tests.** test/bugs/sql/generated-column-trigger and `TestSQL/dml/foreign_key_order`.
