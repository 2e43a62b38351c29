# A second Describe reported a parameter type that the statement refused

**Found by** an independent tester (a model) of the SQL fixes.

**How it showed.** After a column changed from `int` to `bigint`, Describe reported `bigint`, and a binary `bigint` got `22P03`.

**Cause.** `DescribePrepared` returned the newly inferred types, while an execution used the recorded ones.

**Attempt.** Returning the recorded types was tried and undone. Another tester (a model) showed that they can date from an open migration, so that a client sent a date for a timestamp.

**Fix.** Describe [waits for the migration](text-argument-changes-type-after-ddl.md), and returns the recorded types.

**Tests.** In test/bugs/clients: description_after_migration_reports_old_type, and second_description_reports_unusable_type.
