# A reader that awaited an advisory lock got `40P01`

**Found by** an independent tester (a model) of blocks. b8828e1 passes.

**How it showed.** A block read a row and waited for an advisory lock, whose holder updated that row. The block got `40P01` after 3 s. PostgreSQL has no such wait.

**Cause.** The deadlock check counted the holder's wait for the read lock, which storage ends by itself after 5 s.

**Fix.** A waiter that has only read passes such a cycle for 7 s.

**Cost.** The holder's update waits for those 5 s. If the block then reads the row again, the rules for [a block without locks](block-without-locks-keeps-old-snapshot.md) apply.

**Tests.** `TestReaderThatAwaitsAnAdvisoryLockIsNoDeadlockVictim`.

## After a leadership transfer

**How it showed.** An independent tester (a model) of histories got that `40P01` if a planned transfer fell into the wait.

**Cause.** The successor restarted the 5 s of the read lock, which so outlasted the 7 s.

**Fix.** From cluster version 6, a stored lock table has the age of each owner's last request (`LockOwner.TimeSinceRequest`).

**Cost.** A few bytes for each stored owner. The transfer's own duration counts toward the 7 s only, so one of over 2 s can still give `40P01`.

**Tests.** `TestHandoverKeepsTheTimeoutOfARunningReader` and test/bugs/history/transfer_makes_advisory_waiter_a_deadlock_victim, which depends on timing and is not in CI.
