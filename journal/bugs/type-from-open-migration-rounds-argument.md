# A statement prepared during a migration missed rows afterwards

**Found by** an independent tester (a model) of SQL. Release 808e25a9 did not have it.

**How it showed.** A migration from `real` to `numeric`, or from `date` to `timestamp`, was open. A read was described or executed then, or an `UPDATE` or `DELETE` was executed and matched no row.
For the rest of the connection, `WHERE v = $1` rounded its argument to the old type and missed the row.

**Cause.** The first description or execution [fixed the parameter types](text-argument-changes-type-after-ddl.md), although these statements do not wait for migrations. PostgreSQL's Parse waits, and infers the new type.

**Fix.** The types are kept only if they are verified: the description found no open migration in the database, or the first execution wrote a row of the statement's only table.
Otherwise a text argument takes the new type, and a binary one gets the `0A000` that makes drivers prepare again, unless the old type holds every value of the new one.

**Rejected.** Making reads wait would break the promise that readers do not wait for DDL. Checking for a migration at the first execution would add a round trip.

**Sibling.** In a pipeline, an executed statement without a description stored a binary `bigint` as a `float8`, because its types were not final yet. The same rule now covers it.

**Tests.** `TestTypeInferredDuringMigrationDoesNotRoundArgument`, `TestReadDescribedBeforeMigrationKeepsItsType`, `TestPipelineNeverReinterpretsBinaryArgument`.

## The types of an executed statement still changed

**Found by** a reviewer (a model), who read the fix above. It had three gaps.

- A read that was executed but not described stayed unverified, so a later migration changed the type of its text arguments.
- An execution with NULL replaced a type that was not final yet. The next binary argument of that pipeline was read as the new type, and a `bigint` of 7 was stored as 3.5e-323.
- A description during the migration of an unrelated table stayed unverified.

**Cause.** Three special cases inferred whether a type was right and final: a written row, the state of the retry scope, and any lock on the catalog.

| Option | Outcome |
| --- | --- |
| Keep the first types, without verification | Rejected: a read during a migration would round its arguments again. |
| Home reports open migrations in every response | Not built. It needs no round trip, but every path that answers without home would have to carry the report. |
| **The first execution of a named statement makes the same check as a description** | Chosen. It costs one round trip per statement and connection, unless the client describes the statement or declares all its types. |

**Fix.** A statement has two lists, and each is set once. `clientTypes` are those that the client has seen, and decide how a binary argument is decoded. `verifiedTypes` are the first that were inferred while the statement's own tables
and functions had no open migration. Until it has those, each execution repeats the check. An unnamed statement that is bound again after its types have changed gets `0A000`, because checking each one would double the round trips of most drivers.

**Tests.** `TestExecutedStatementDoesNotChangeItsTypes`, and in test/bugs/clients `undescribed_read_changes_parameter_type` and `binary_argument_after_null_changes_type`.

## A narrower integer type stayed in the description

A read that was described during a migration from `integer` to `bigint` reported `integer` and kept working, so asyncpg refused larger values for the rest of the connection.

| Option | Outcome |
| --- | --- |
| The description waits, as in PostgreSQL | Rejected: most reads have an integer parameter, and readers do not wait for DDL. |
| An unverified description reports `bigint` | Rejected: it changes the choice of functions and operators, also if the migration alters another column. |
| **A type is retained only if it holds every value of the new one** | Chosen. The next execution with a binary argument, or the next description, gets the `0A000` that makes drivers prepare again. |

Until that execution, the driver refuses a larger value with its own error and sends nothing. It does the same with PostgreSQL for a statement that was prepared just before the migration.

**Test.** `TestNarrowIntegerDescribedDuringMigrationIsStale`.
