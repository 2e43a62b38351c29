# Releasing an advisory lock ignored `statement_timeout`

**Found by** an independent tester (a model) of the core.

**How it showed.** While a range had no majority, statements with a timeout of 1 s took over 10 s if they, or their failure, released an advisory lock.

**Cause.** The session deleted the record under a context that nothing canceled. The rollback after an error has no statement timeout either.

**Fix.** The deletion runs in a goroutine. The session waits for it until 1 s after the statement's cancellation, or for 2 s in the rollback after an error. Its next
acquisition, and its next commit that checks leases, wait for the rest.

**Cost.** If storage is slow, a lock can still exclude others after its holder's statement has timed out or failed, at most until its lease expires.

**Tests.** `TestCanceledReleaseContinuesInTheBackground` and test/bugs/history/advisory_release_ignores_statement_timeout.
