# A fast clock keeps the advisory lock of a dead node

**Found by** an independent tester (a model).

**How it shows.** The advisory lock of a killed query node stays granted for as long as that node's clock was ahead, here an hour. No session owns it.

**Cause.** A record holds its expiry by the holder's wall clock, and a waiter compared that only with its own.

**Fix.** A query node that reads an expiry more than a lease ahead remembers when it first saw that value, by its monotonic clock. Every renewal changes the value, so one that stays for a whole lease has expired.
Revoking such a record at once was rejected, because it takes the locks of a live node. The record's format is unchanged.

**Sibling,** from another tester (a model). A waiter stopped at the first unexpired record, so the shared locks of a dead node expired one after another, at 15 s each. It now observes all of them.

**Cost.** The 15 s count from a query node's first request for the lock, so a single `pg_try_advisory_lock` still fails. A node remembers up to 10,000 values.

**Tests.** `TestLeaseOfAFastClockEndsWithoutRenewals`, `TestSharedLeasesOfAFastClockEndTogether`, test/bugs/transactions/fast_clock_keeps_advisory_lock_of_dead_node and fast_clock_keeps_shared_advisory_locks.
