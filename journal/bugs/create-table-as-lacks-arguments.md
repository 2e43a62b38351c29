# `CREATE TABLE AS` saw no variables or parameters

**Found by** an independent tester (a model) of SQL results. A tester of the clients found it in the extended protocol.

**Symptom.** It failed with `42703`, `42P02` or `08P01`. Under `#variable_conflict use_variable`, a name silently meant the
column, and a function deleted all rows.

**Cause.** Utility statements received only their syntax tree.

**Fix.** They also receive the arguments of the routine, of `EXECUTE ... USING` or of the portal, and the query is bound with
them. A materialized view refuses them, as in PostgreSQL.

**Cost.** None.

**Tests.** test/bugs/sql/create-table-as-variables, test/bugs/clients/create_table_as_parameters and
`TestSQL/plpgsql/create_table_as`.
