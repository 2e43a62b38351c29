# A prepared statement failed after a column was widened

**Found by** an independent tester (a model) of the clients.

**Symptom.** Every execution with a binary parameter gave `0A000`.

**Cause.** Each plan inferred the parameter types again, and a binary value of the described type was refused.

**Fix.** On such a mismatch, the statement is planned with the described types. If those no longer fit, the error that makes
drivers prepare again remains.

**Cost.** A second cached plan for such a statement.

**Tests.** test/bugs/clients/prepared_statement_fails_after_widening.

**Regression,** found by another independent tester (a model). Describe does not wait for an open migration, so it reported `real` for a column that was becoming
`numeric`, and every execution stored 1234570 for 1234567.89. The described type now stays only between integer types, between `text` and `varchar`, and between
their arrays, and never for a text argument. The cost is that any other change gives the `0A000` that makes drivers prepare again, as in release b8828e1, where PostgreSQL converts.
Tests: `TestArgumentDescribedDuringMigrationIsNotRounded`, test/bugs/clients/statement_described_during_migration_rounds_values.

[A description that waits for the migration](text-argument-changes-type-after-ddl.md) has since replaced the mechanism that `TestArgumentDescribedDuringMigrationIsNotRounded` tested, so that test no longer exists.

**Read-only blocks,** found by an independent tester (a model) who compared random sequences of executions and migrations with PostgreSQL. A statement that had run only in
`BEGIN READ ONLY` never had its types fixed, because such a block ignores schema changes and so skipped the check for open migrations. After a column had changed from `date` to `timestamp`,
`day = $1` with `2024-01-01 10:00` counted no row, where PostgreSQL counts one. The check now runs in a separate storage transaction, which verifies the block's catalog and never waits.
It costs one round trip per description or first execution, as in other transactions. Test: `TestStatementOfReadOnlyBlockKeepsItsTypes`.
