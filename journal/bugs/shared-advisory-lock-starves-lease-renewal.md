# A busy shared advisory lock let other leases expire

**Found by** an independent tester (a model) of the core.

**How it showed.** 200 sessions each held an exclusive lock, and repeatedly took one shared lock. Without any fault, another session acquired some of the exclusive locks.

**Cause.** A shared acquisition read the records of all holders, so it conflicted with every other one, and retried for longer than a lease. It held the mutex that
its session's renewal needed.

**Fix.** A shared acquisition reads only the exclusive records and its own. No storage request holds the mutex. A failed renewal is retried after 250 ms instead of 3 s.
Each attempt computes its expiry anew, and a renewal follows a slow acquisition at once.

**Cost.** Only an exclusive acquisition deletes the expired shared records of a dead query node.

**Tests.** `TestSharedAcquisitionsDoNotConflict`, `TestSharedAcquisitionConflictsWithConcurrentExclusiveOne`, `TestRenewalRunsDuringAcquisition`,
`TestFailedRenewalIsRetriedBeforeTheNextInterval` and test/bugs/history/shared_advisory_lock_starves_lease_renewal.
