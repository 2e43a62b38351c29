# A second Describe reported a parameter type that the statement refused

**Found by** an independent tester (a model) of the SQL fixes.

**How it showed.** After a column changed from `int` to `bigint`, Describe reported `bigint`, and a binary `bigint` got `22P03`.

**Cause.** `DescribePrepared` returned the newly inferred types, while an execution used the recorded ones.

**Fix.** It returns the recorded types, as PostgreSQL does.

**Tests.** `TestSecondDescriptionKeepsParameterTypes`, test/bugs/clients/second_description_reports_unusable_type.
