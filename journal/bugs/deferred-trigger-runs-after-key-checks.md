# Deferred triggers run after all key checks

**Found by** an independent tester (a model).

**How it showed.** COMMIT runs all deferred key checks before all deferred constraint triggers, whatever their order in the transaction.

**Cause.** `DeferredChecks` in `internal/sql/exec/mutation_deferred.go` keeps `keyChecks`, checks and calls in separate slices, and `DeferredChecks.run` executes them in
that fixed order.

**Fix.** One list keeps triggers and checks in their order. `COMMIT` first tries all checks in one batch, and then runs the triggers. Only after a violation does it run the list in order.
It then keeps only the last check of a unique key, because PostgreSQL queues none for the first row with that key.

**Failed attempts.** Running every check in order failed a transaction that PostgreSQL commits, for that reason. Running unique checks last let a later trigger remove a duplicate that PostgreSQL reports.
Checking before each trigger made a `DELETE` of 20,000 parents cost 197,000 request units in place of 21,000. An independent tester (a model) found the last two.

**Cost.** Up to two round trips at a `COMMIT` with both deferred checks and deferred triggers.

**Tests.** `TestSQL/dml/deferred_order`, and test/bugs/sql/deferred_trigger_runs_after_key_checks, deferred_trigger_splits_key_checks and deferred_unique_check_follows_later_trigger.
