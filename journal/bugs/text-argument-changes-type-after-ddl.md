# A prepared statement stores other values after a column changes its type

**Found by** an independent tester (a model) of the clients.

**How it shows.** A parameter that was described as `date` keeps its time of day after the column becomes `timestamp`. PostgreSQL drops it.

**Cause.** An [earlier fix](parameter-types-inferred-again.md) keeps the described types only for binary arguments.

**Open.** A text argument, and one of `EXECUTE`, is read as the column's new type.

**Attempt, undone.** Text arguments kept the type of the first description or execution. But Describe does not wait for an open migration, as PostgreSQL's Parse does,
and an execution that a retry undid had recorded the old types too. So an `INSERT` behind a migration from `real` to `numeric` stored 1234570 for 1234567.89.
Another independent tester (a model) found that. A complete fix needs a Parse that waits for the migration's locks.

**Tests.** The expected failure test/bugs/clients/prepared_parameter_changes_type_after_ddl. `TestArgumentDescribedDuringMigrationIsNotRounded` and
test/bugs/clients/insert_behind_migration_rounds_argument fail with the attempt.
