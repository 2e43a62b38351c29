# A replay acquired a revoked advisory lock again

**Found by** an independent tester (a model) of the core.

**How it showed.** A block under `pg_advisory_xact_lock` committed after its lease had expired and the next holder had committed. It should have got `57P01`.

**Cause.** A replay resets the counts of transaction-level locks, so its acquisition created a new record, which satisfied the commit's check.

**Fix.** A replay only counts a lock that the client already holds. The commit then requires the original record.

**Tests.** `TestReplayDoesNotReacquireRevokedAdvisoryLock`, and test/bugs/history/replay_reacquires_revoked_advisory_lock.
