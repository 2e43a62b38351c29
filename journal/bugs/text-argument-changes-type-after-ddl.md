# A prepared statement stored other values after a column changed its type

**Found by** an independent tester (a model) of the clients.

**How it showed.** A parameter that was described as `date` kept its time of day after the column became `timestamp`.

**Cause.** An [earlier fix](parameter-types-inferred-again.md) kept the described types only for binary arguments.

**Fix.** A text argument keeps its type too, as do those of `EXECUTE` and `CREATE TABLE AS`. A second Describe reports the same types as the first.

**Rejected.** Keeping the type where PostgreSQL then fails. Release b8828e1 accepts 5000000000 after `integer` became `bigint`, and a text argument after `text` became
`uuid`. The new type still applies there.

**What remains.** Text arguments follow the column if DDL precedes the first description or execution. So they do if the statement is never described, and first runs as a pipelined
write whose check is postponed. Neither that nor Parse verifies the catalog, so their types could precede an acknowledged migration.

**Cost.** After such DDL, a second cached plan, and the argument is parsed twice.

**Tests.** `TestTextArgumentKeepsItsTypeAfterDDL`, `TestCreateTableAsKeepsItsParameterTypeAfterDDL`, test/bugs/clients/prepared_parameter_changes_type_after_ddl.
