# Deferred triggers run after all key checks

**Found by** an independent tester (a model).

**How it shows.** COMMIT runs all deferred key checks before all deferred constraint triggers, whatever their order in the transaction.

**Cause,** as read in the code. `DeferredChecks` in `internal/sql/exec/mutation_deferred.go` keeps `keyChecks`, checks and calls in separate slices, and `DeferredChecks.run` executes them in
that fixed order.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/deferred_trigger_runs_after_key_checks.
