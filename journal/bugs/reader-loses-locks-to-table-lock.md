# A deadlock with a table lock took a reader's locks

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** One block ran `LOCK TABLE`, and waited to update a row that another had read. That one read the locked table, and its next write got `40001`. PostgreSQL commits both.

**Cause.** A deadlocked read passed only write locks. Behind a table lock, a block that had only read lost its locks, and the update then outdated its snapshot.

**Fix.** Such a read passes the table lock too, and the holder waits for the reader's end. It returns the same rows as before, those of its snapshot.
Replaying the holder was rejected, because that can fail a block where none fails now.

If the reader then writes the locked table, neither block can go first, and one gets `40P01`, as it does behind DDL.

**Cost.** The holder keeps waiting for the reader, as it did before the deadlock.

**Tests.** `TestDeadlockedReaderPassesATableLockAndKeepsItsLocks` and test/bugs/transactions/deadlock_of_reader_gives_later_40001.
