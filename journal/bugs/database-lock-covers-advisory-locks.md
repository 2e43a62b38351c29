# A lock on the whole database stopped its advisory locks

**Found by** an independent tester (a model) of transactions.

**How it showed.** A migration of over 256 tables lost its advisory lock to a waiter, and waited for itself if it requested another.

**Cause.** Its span locks became one lock on every key, which covered the records of advisory locks. No session could renew, acquire or release one.

**Fix.** In the conflict test, which all three kinds of escalation share, a lock within the advisory index conflicts only with another within it. That is safe because every
commit validates its use of those records. There is no cost.

**Tests.** `TestLockOfTheDatabaseLeavesOutAdvisoryLocks`, and test/bugs/transactions/large_migration_loses_advisory_lock.
