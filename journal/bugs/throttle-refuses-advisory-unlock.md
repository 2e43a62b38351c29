# A throttled session could not release its advisory lock

**Found by** an independent tester (a model) of clients.

**How it showed.** An app exceeded its budget under a session-level lock. Its `pg_advisory_unlock` and its pool's `DISCARD ALL` got `53400`, so the connection kept the lock after the throttle had ended.

**Cause.** Only the storage requests that renew and delete a lock's record were exempt from the budget, and not the statement that asks for the release.

**Fix.** `DISCARD`, and a `SELECT` whose tokens show that it only releases locks, are parsed, planned and admitted whatever the budget. They are paced as empty queries are. The test is lexical, because a refusal precedes parsing.
Exempting every statement of a session that holds a lock was rejected, since any app could then evade its budget.

**Regression.** A tester (a model) put a cast to an expensive domain, or to `jsonb` with a parameter of 1 MB, beside the call, and so used both cores of a query node while in debt. The lexical test had accepted any word after `AS`.
It now does so only outside parentheses. A user-defined type, a parameter that is no integer or string, and arguments above 4 KiB end the exemption.

**Cost.** A release inside a larger query or a routine, and `DISCARD` of temporary objects, still get `53400`.

A tester (a model) of the limits on that exemption found that the digit E of a hexadecimal key counted as an exponent; it no longer does. A cast to `smallint` or `varchar` ends the exemption.

**Tests.** `TestReleaseOfSessionResourcesIsNeverThrottled`, `TestExpensiveUnlockQueryIsThrottled`.
