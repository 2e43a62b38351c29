# A prepared statement stores other values after a column changes its type

**Found by** an independent tester (a model) of the clients.

**How it shows.** A parameter that was described as `date` keeps its time of day after the column becomes `timestamp`. PostgreSQL drops it.

**Cause.** An [earlier fix](parameter-types-inferred-again.md) keeps the described types only for binary arguments.

**Fix.** Describe and `PREPARE` of a write wait for the locks of an open migration on the statement's tables, in the request that verifies the schema version. The first description, or else the first execution that no retry
can repeat, fixes the types of all parameters, in both formats and for `EXECUTE`. That replaces the list of retainable types and the detached descriptions of portals.

A read does not wait for migrations. At first it kept the old types, which [rounded arguments](type-from-open-migration-rounds-argument.md), so the list of retainable types has returned for unverified types. Parse itself does not contact storage, since that would add a round trip to every unnamed statement. A statement that has been neither described nor executed therefore follows DDL.

**Attempt, undone.** Text arguments kept the type of the first description or execution. But Describe does not wait for an open migration, as PostgreSQL's Parse does,
and an execution that a retry undid had recorded the old types too. So an `INSERT` behind a migration from `real` to `numeric` stored 1234570 for 1234567.89.
Another independent tester (a model) found that. A complete fix needs a Parse that waits for the migration's locks.

**Tests.** test/bugs/clients/prepared_parameter_changes_type_after_ddl. `TestTextArgumentKeepsItsTypeAfterMigration` covers `EXECUTE`. `TestDescriptionWaitsForMigration` and
test/bugs/clients/insert_behind_migration_rounds_argument cover the wait.
