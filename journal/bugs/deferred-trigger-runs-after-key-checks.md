# Deferred triggers run after all key checks

**Found by** an independent tester (a model).

**How it showed.** COMMIT runs all deferred key checks before all deferred constraint triggers, whatever their order in the transaction.

**Cause.** `DeferredChecks` in `internal/sql/exec/mutation_deferred.go` keeps `keyChecks`, checks and calls in separate slices, and `DeferredChecks.run` executes them in
that fixed order.

**Fix.** One list keeps triggers and foreign-key checks in their order. Unique and exclusion checks follow the last trigger.

**Failed attempt.** Those checks first kept their order too. That failed a transaction which PostgreSQL commits, because PostgreSQL queues such a check only for a row that has met a duplicate.
So a later trigger can now remove a duplicate that PostgreSQL would report. The committed rows satisfy the constraint either way.

**Tests.** `TestSQL/dml/deferred_order`, test/bugs/sql/deferred_trigger_runs_after_key_checks.
