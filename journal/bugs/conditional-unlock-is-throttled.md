# An unlock inside `CASE` was throttled

**Found by** an independent tester (a model).

**How it showed.** Over the budget, `SELECT CASE WHEN $1 THEN pg_advisory_unlock($2) END` got `53400`, and the session kept its lock.

**Cause.** `isUnlockQuery` accepted only calls and casts.

**Fix.** It accepts conditions, comparisons, sums and up to eight concatenations, and boolean parameters. A string beside a `numeric` literal ends the exemption, because it could be coerced with an exponent.
A query that reads a table or calls another function has no bound on its cost, and [stays subject to the budget](throttle-refuses-advisory-unlock.md).

**Tests.** `TestConditionalUnlockIsNeverThrottled`, test/bugs/containment/conditional_unlock_is_throttled.
