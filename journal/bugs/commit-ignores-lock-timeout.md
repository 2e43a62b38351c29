# A deferred trigger ignores `lock_timeout`

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** A deferred trigger's insert waited behind `LOCK TABLE` for as long as that was held.

**Cause,** from reading the code. The insert takes its lock in the commit, after the commit has cleared the timeout.

**Open.** No fix has been tried.

**Tests,** expected to fail: test/bugs/clients/deferred_trigger_ignores_lock_timeout.
