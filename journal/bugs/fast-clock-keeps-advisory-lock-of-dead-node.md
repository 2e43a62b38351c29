# A fast clock keeps the advisory lock of a dead node

**Found by** an independent tester (a model).

**How it shows.** The advisory lock of a killed query node stays granted for as long as that node's clock was ahead, here an hour. No session owns it.

**Cause,** as read in the code. `store.createRecord` in `internal/sql/advisory/store.go` stores the expiry by the holder's wall clock, and a waiter compares it with its own. It does not
bound the remaining lease by `leaseDuration`, or notice that the record is no longer renewed.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/transactions/fast_clock_keeps_advisory_lock_of_dead_node.
