# The waiters for one row delay unrelated blocks

**Found by** an independent tester (a model).

**How it shows.** After a few deadlocks, 100 blocks that wait for one row delay a block that reads another table by about 6 s, despite a `lock_timeout` of 2 s.

**Cause.** `Table.admit` (`internal/storage/locktable/admission.go`) queues the block behind all earlier ones. Each waiter kept its slot for `admissionTimeout` (200 ms)
although it merely waited for a lock. The [serial slot of new classes](new-classes-start-under-a-high-limit.md) had reduced the delay from 20 s.

**Fix.** A block gives up its slot at once if its wait ends at a transaction that has idled for 200 ms or run for 1 s. The queue then drains without delay. A waiter behind a running block keeps its slot, because that wait is a
sign of too much concurrency. Applying `lock_timeout` to admission was rejected: it would fail a block that PostgreSQL runs.

**Cost.** Such waiters run beyond the concurrency limit once they are granted, as they did after their 200 ms.

**Tests.** `TestWaitersOfAnIdleOrLongBlockKeepNoSlot`, `TestWaiterOfARunningBlockKeepsItsSlot`, and in test/bugs/transactions: row_waiters_outlast_lock_timeout and row_waiters_delay_unrelated_block.
