# A deferred increment committed without its advisory lock

**Found by** an independent tester (a model) of transactions.

**How it showed.** A session whose lease had expired overwrote the write of the lock's next holder, if its only write was an update that is deferred to the commit.

**Cause.** The commit requires the leases only if the transaction may have written, and `DeferPatch` did not record that. No other write bypasses that flag.

**Fix.** It records it. There is no cost.

**Test.** test/bugs/transactions/deferred_increment_ignores_lost_advisory_lock.
