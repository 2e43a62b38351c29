# Blocks that never idled lost their read locks

**Found by** two independent testers (models) of transactions.

**How it showed.** Without a fault, `40001` or `40P01` ended a function that worked for 400 ms between a read and a write, the first concurrent calls of a procedure that
commits, and a block whose first statement had started 32 blocks that only read.

**Cause.** Home took the locks of a block that had sent no request for 160 ms, although its statement was running. A call did not count as writing, so its locks were optional. And a class that
had not written lately took no read locks.

**Fix.** A running statement sends a heartbeat every 83 ms, and keeps its locks for up to 5 s without a request. A statement that restarts after trying to write counts as writing, and so
does a routine after its first `COMMIT`. Every class takes read locks.

**Failed attempt.** The first fix still exempted a class once one of its blocks had idled while a writer waited. A block of that class that wrote without having idled could then get `40001`.

**Cost.** Blocks that only read take locks, and a writer of what they have read waits for their end. Each idle one delays a writer by up to 160 ms, so one connection commits about six
changes a second to a row that idle blocks keep reading. `BEGIN READ ONLY` avoids all of that.

**Tests.** `TestRunningReaderKeepsItsLocksForALimitedTime`, `TestBlockTakesLocksAfterItsClassHasIdled`, `TestRoutinesThatCommitWaitForEachOther` without its warm-up,
test/bugs/transactions/slow_routine_in_block_gets_40001 and block_without_idling_gets_40001, and test/bugs/transactions/first_procedure_calls_deadlock.
