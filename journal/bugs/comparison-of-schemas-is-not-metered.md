# The comparison of changed schemas is not metered

**Found by** a model's reading of the code, and then shown on processes.

**How it showed.** A database had 500 roles, and another session commented on 3,000 schemas while a block was open. The block's next statement ran for 4.4 s, despite a `statement_timeout` of 100 ms. The watchdog charged that time.

**Cause.** `isAffectedBySchema` visits every role, and then every object, for each changed schema, and never stepped the meter.

**Fix.** It steps the meter, and returns its error. The statement then ended after 100 ms.

**Regression,** from an independent tester (a model). The first fix counted the schema as affected once the meter failed. A block took that for a conflict, and got `40001` after `ROLLBACK TO`.

**Tests.** `TestComparisonOfSchemasEndsWithItsStatement` and test/bugs/transactions/timeout_in_schema_comparison_gives_40001.
