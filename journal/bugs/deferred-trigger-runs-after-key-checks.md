# Deferred triggers run after all key checks

**Found by** an independent tester (a model).

**How it showed.** COMMIT runs all deferred key checks before all deferred constraint triggers, whatever their order in the transaction.

**Cause.** `DeferredChecks` in `internal/sql/exec/mutation_deferred.go` keeps `keyChecks`, checks and calls in separate slices, and `DeferredChecks.run` executes them in
that fixed order.

**Fix.** One list keeps triggers and checks in their order. `COMMIT` first tries all checks in one batch, and then runs the triggers. After a violation, it runs each half of the list in that way.
It then keeps only the last check of a unique key, because PostgreSQL queues none for the first row with that key.

**Failed attempts.** Running every check in order failed a transaction that PostgreSQL commits, for that reason. Running unique checks last let a later trigger remove a duplicate that PostgreSQL reports.
Checking before each trigger made a `DELETE` of 20,000 parents cost 197,000 request units in place of 21,000. Running the list one by one after a violation spent the default burst on 10,000 rows (test/bugs/sql/deferred_duplicate_beside_triggers_gets_54000). Independent testers (models) found the last three.

**Cost.** Up to two round trips at a `COMMIT` with both deferred checks and deferred triggers.

**Tests.** `TestSQL/dml/deferred_order`, and test/bugs/sql/deferred_trigger_runs_after_key_checks, deferred_trigger_splits_key_checks and deferred_unique_check_follows_later_trigger.

## Exclusion constraints

The first of two overlapping rows has an exclusion check that PostgreSQL lacks, so `COMMIT` gave `23P01` before that row's trigger could delete the other.
After a violation, such a check now moves behind the later row's check. It is never dropped, so the committed rows satisfy the constraint. `TestSQL/dml/deferred_exclusion_order` and
test/bugs/sql/deferred_exclusion_check_precedes_trigger show it.
