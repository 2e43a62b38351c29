# A deferred trigger ignored `lock_timeout`

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** A deferred trigger's insert waited behind `LOCK TABLE` for as long as that was held.

**Cause.** The insert takes its lock in the commit, which had cleared the timeout for the sake of acknowledged statements.

**Fix.** A commit with deferred work keeps the timeout, for the waits that PostgreSQL has too.

**Cost.** None.

**Tests.** test/bugs/clients/deferred_trigger_ignores_lock_timeout.
