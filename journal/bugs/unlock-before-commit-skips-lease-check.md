# A former holder committed after releasing its revoked advisory lock

**Found by** an independent tester (a model) of the core.

**How it showed.** A query node was paused until another session had acquired its lock and written a row. The former holder then updated that row and called
`pg_advisory_unlock` in one transaction, which committed.

**Cause.** The commit required only the records of the locks that were still held.

**Fix.** It also requires the records of released session-level locks. If a record is deleted before the commit, the deletion reads it first, and the commit waits for
that read, or repeats one that has failed. A missing record gives `57P01`. A transaction-level lock needs neither check, since no uncommitted write under it outlasts it.

**Cost.** The holder does not track transactions, so releasing a revoked lock can also fail a later transaction's write or acquisition. So can a revocation between a release
and its read, if storage is unavailable until the lease expires.

**Tests.** `TestCommitVerifiesReleasedLocks`, `TestRevokedTransactionLockEndsWithItsTransaction` and test/bugs/history/unlock_before_commit_skips_lease_check.
