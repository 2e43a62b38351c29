# A statement prepared during a migration missed rows afterwards

**Found by** an independent tester (a model) of SQL. Release 808e25a9 did not have it.

**How it showed.** A migration from `real` to `numeric`, or from `date` to `timestamp`, was open. A read was described or executed then, or an `UPDATE` or `DELETE` was executed and matched no row.
For the rest of the connection, `WHERE v = $1` rounded its argument to the old type and missed the row.

**Cause.** The first description or execution [fixed the parameter types](text-argument-changes-type-after-ddl.md), although these statements do not wait for migrations. PostgreSQL's Parse waits, and infers the new type.

**Fix.** The types are kept only if they are verified: the description found no open migration in the database, or the first execution wrote a row of the statement's only table.
Otherwise a text argument takes the new type, and a binary one gets the `0A000` that makes drivers prepare again, unless both types are integers or strings.

**Rejected.** Making reads wait would break the promise that readers do not wait for DDL. Checking for a migration at the first execution would add a round trip.

**Sibling.** In a pipeline, an executed statement without a description stored a binary `bigint` as a `float8`, because its types were not final yet. The same rule now covers it.

**Tests.** `TestTypeInferredDuringMigrationDoesNotRoundArgument`, `TestReadDescribedBeforeMigrationKeepsItsType`, `TestPipelineNeverReinterpretsBinaryArgument`.

## Open

A statement that ran before the migration with unverified types reads a text argument as the new type, where PostgreSQL keeps the old one (test/bugs/clients/undescribed_read_changes_parameter_type).
A flag in each storage response that reports an open migration would verify every execution without a round trip.

A read that is described during a migration from `integer` to `bigint` reports `integer`, so asyncpg refuses larger values until it prepares the statement again.

A reviewer (a model) found two more forms by reading the fix. An execution with NULL replaces a type that is not final yet, so the next binary argument of that pipeline is read as the new type
(the expected failure test/bugs/clients/binary_argument_after_null_changes_type, which 808e25a9 passes). A description during an unrelated table's migration also stays unverified; that form was not run.
