# The waiters for one row delay unrelated blocks

**Found by** an independent tester (a model).

**How it shows.** After a few deadlocks, 100 blocks that wait for one row delay a block that reads another table by about 6 s, despite a `lock_timeout` of 2 s.

**Cause,** as read in the code. `Table.admit` (`internal/storage/locktable/admission.go`) queues the block behind all earlier ones. Each waiter keeps its slot for `admissionTimeout` (200 ms)
although it merely waits for a lock. Neither `optionalWaitTimeout` nor `lock_timeout` applies to a wait for admission.

**Open.** No fix has been tried. The [serial slot of new classes](new-classes-start-under-a-high-limit.md) has reduced the delay from 20 s, and test/bugs/transactions/row_waiters_delay_unrelated_block checks that.

**Test.** The expected failure test/bugs/transactions/row_waiters_outlast_lock_timeout.
