# The comparison of changed schemas is not metered

**Found by** a model's reading of the code, and then shown on processes.

**How it showed.** A database had 500 roles, and another session commented on 3,000 schemas while a block was open. The block's next statement ran for 4.4 s, despite a `statement_timeout` of 100 ms. The watchdog charged that time.

**Cause.** `isAffectedBySchema` visits every role, and then every object, for each changed schema, and never stepped the meter.

**Fix.** It steps the meter, and counts the schema as affected once that fails. The statement then ended after 100 ms.

**Test.** `TestComparisonOfSchemasEndsWithItsStatement`.
