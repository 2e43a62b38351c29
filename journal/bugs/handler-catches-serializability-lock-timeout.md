# An exception handler catches the timeout of a wait that PostgreSQL lacks

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** With `lock_timeout` below 5 s, `WHEN OTHERS` caught `55P03` from a wait for an idle reader, and the block committed without that write.

**Cause,** from reading the code. Only the error after 5 s is marked as uncatchable. `continueLockWait` does not know which kind of wait its timeout ends.

**Open.** No fix has been tried.

**Tests,** expected to fail: test/bugs/clients/handler_catches_serializability_lock_timeout.
