# An unlock in a FROM clause is throttled

**Found by** an independent tester (a model).

**How it showed.** Over the budget, `SELECT * FROM pg_advisory_unlock(1)` got `53400`, and the session kept its lock.

**Cause.** `isUnlockQuery` recognized calls only in the select list.

**Fix.** It also recognizes one call as the only item after `SELECT * FROM`.

**Test.** `TestUnlockInFromClauseIsNeverThrottled`.
