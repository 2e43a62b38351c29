# A write was acknowledged although its postponed check never ran

**Found by** an independent tester (a model) of transactions. In `INSERT; INSERT`, the first violated a key and got `INSERT 0 1` if the second timed out.
A `setval` in the second took effect.

**Cause.** The writes of an implicit transaction share one check. Only a data error, a Flush or the commit ran it. A full output buffer did not either.

**Fix.** Every error first runs the check, for at most 1 s. If that cannot finish, the unverified completions are withdrawn, and the error
becomes that of the first of them. `setval`, every wait and every flush run the check too. Removing the shortcut was rejected: it would cost a
pipeline one round trip per write.

**Cost.** One request when a pipeline of writes fails, and at most one before `setval`.

**Tests.** `TestViolationPrecedesEveryLaterError`, test/bugs/transactions/statements_run_after_failed_insert.

**A later find.** An independent tester (a model) of clients' histories saw `INSERT; SELECT` complete the `INSERT` and fail the `SELECT` with `23505`. Another client had deleted the duplicate between the postponed
check and the verification of its error, which therefore passed and skipped the restart. A violation from a postponed check now always restarts the unit (`TestViolationThatEndsFailsNoLaterStatement`).
