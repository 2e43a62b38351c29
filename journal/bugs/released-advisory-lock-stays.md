# A released advisory lock still excluded others, unseen

**Found by** independent testers (models) of transactions and of containment.

**How it showed.** Two connections waited without end after a routine had released a lock, or a replay had dropped one, and `pg_locks` showed no holder. A loop that held one
lock at a time failed at the 1,001st key. Separately, a database above `storage_bytes` could take no advisory lock.

**Cause.** A release only lowered a count, so that a retry could undo it, and the record stayed until the statement ended. Deadlock detection saw only the counts. The records
counted as growth.

**Fix.** A lock that the statement itself has acquired is deleted at its release, since a retry acquires it again. One from before the statement stays until its end,
because a retry needs it without an interruption. Every record is now listed as held, so such a wait ends with `40P01`. The records are exempt from the storage budget; a session has at most 1,000.

**Cost.** Each release within a statement is a commit of its own.

**Tests.** `TestAdvisoryLockIsFreeOnceItsStatementReleasesIt`, test/bugs/transactions/advisory_unlock_delayed_until_statement_end and replay_hides_advisory_deadlock, and
test/bugs/containment/advisory_lock_at_storage_budget.
