# `db check` failed on the app's own settings and expressions

**Found by** an independent tester (a model) of the operator's tools. After `ALTER DATABASE ... SET statement_timeout`, the check always got 503. So it did if one index expression raised an error.

**Cause.** Its session took the database's settings, and any error ended the function.

**Fix.** The session turns the timeouts off. An error of an expression becomes that index's line of the report, and the other indexes are still checked. There is no cost.

**Tests.** `TestCheckIndexesReportsAFailingExpression`, test/bugs/operations/db_check_obeys_statement_timeout.
