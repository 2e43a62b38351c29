# A retried pipeline ran a plan of the old schema

**Found by** an independent tester (a model).

**How it showed.** Beside two DDL statements, a pipeline's `DELETE` left an orphan under a validated foreign key, and a `SELECT` returned half of a migration.

**Cause.** A restarted statement may adopt a newer catalog in which the objects that it has used are unchanged. That permission outlived the statement. The next one was planned, and its
`verifyDescription` then adopted a catalog before the plan's tables were registered. A description in the same retry scope could do the same.

**Fix.** The permission ends with its statement and with each restart. The commit of a restarted scope gets its own.

**Cost.** Unrelated DDL restarts a retried pipeline again if a statement meets it between its planning and its start, or in a utility statement.

**Tests.** `TestRetriedPipelinePlansAgainAfterSchemaChange`, and test/bugs/clients/pipeline_retry_runs_plan_of_old_schema. That case fails at 063643c6, but the confirmation of each statement
had already narrowed the interval, so only the Go test fails without this fix.
