# A function that DDL called discarded the statement, or lost its own DDL

**Found by** the model that was fixing the SQL layer, in a search for siblings of other bugs.

**Symptom.** `ALTER COLUMN TYPE ... USING f(x)` and `CREATE TABLE AS SELECT f(x)` reported success and changed nothing, if `f` had
a `SET` clause or called `set_config`. A `BEFORE TRUNCATE` trigger that truncated and refilled another table left that table's old
rows, and its new row appeared in the first table.

**Cause.** A DDL statement keeps its unfinished catalog in the session's environment. Any change of a setting made the transaction
runner overwrite that with its own catalog. After nested DDL, the outer statement continued with its outdated editor, and
allocated the same index ID again.

**Fix.** While DDL runs, the runner replaces the catalog only by the result of nested DDL, and an exception block restores the one
that it started with. `CREATE TABLE AS` and `TRUNCATE` continue from the catalog that their functions leave, and give `55006` if
their own table has changed. Under any other DDL statement, nested DDL gives `0A000`.

**Cost.** A function in `ALTER TABLE`, `CREATE INDEX` or `REFRESH MATERIALIZED VIEW` can no longer run DDL.

**Tests.** `TestSQL/ddl/called_functions` and `TestRewriteRefusesChangesByItsFunctions`.
