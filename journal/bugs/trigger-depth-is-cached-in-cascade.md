# `pg_trigger_depth()` is cached in a cascade

**Found by** an independent tester (a model).

**How it showed.** A trigger with WHEN (`pg_trigger_depth()` = 0) also fires for the rows that a self-referencing foreign key cascades to.

**Cause.** `compileInvariant` in `internal/sql/exec/expression.go` keeps the value of the STABLE call for the life of the Evaluator in `tableWriter.triggerConditions`.
`mutationQueue.modifyChildren` in `exec/mutation_actions.go` raises the trigger depth, but reuses that writer.

**Fix.** `isInvariant` excludes `pg_trigger_depth()`.

**Tests.** `TestSQL/dml/trigger_depth_in_cascade`, test/bugs/sql/trigger_depth_is_cached_in_cascade.
