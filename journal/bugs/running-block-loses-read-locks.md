# Blocks that never idled lost their read locks

**Found by** two independent testers (models) of transactions.

**How it showed.** Without a fault, `40001` or `40P01` ended a function that worked for 400 ms between a read and a write, the first concurrent calls of a procedure that
commits, and a block whose first statement had started 32 blocks that only read.

**Cause.** Home took the locks of a block that had sent no request for 160 ms, although its statement was running. A call did not count as writing, so its locks were optional. And a class that
had not written lately took no read locks.

**Fix.** A running statement sends a heartbeat every 83 ms, and keeps its locks for up to 5 s without a request. A statement that restarts after trying to write counts as writing, and so
does a routine after its first `COMMIT`. A class now takes no read locks only after one of its blocks has idled while a writer waited.

**What remains.** In such a class, a block that writes without having idled can still get `40001`, once, after which the class locks again. Always locking would limit the writers of a row
that idle blocks keep reading to six commits a second.

**Cost.** Blocks that only read take locks, and a writer of what they have read waits for their end. `BEGIN READ ONLY` avoids both.

**Tests.** `TestRunningReaderKeepsItsLocksForALimitedTime`, `TestClassThatNeverWritesTakesLocksUntilItIdles`, `TestRoutinesThatCommitWaitForEachOther` without its warm-up,
test/bugs/transactions/slow_routine_in_block_gets_40001 and block_without_idling_gets_40001, and test/bugs/transactions-leads/first_procedure_calls_deadlock.
