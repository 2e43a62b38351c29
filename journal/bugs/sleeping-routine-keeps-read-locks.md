# A sleeping routine keeps its read locks

**Found by** an independent tester (a model).

**How it shows.** After its first `COMMIT`, a routine reads a table and sleeps. Inserts into that table wait for the whole sleep. Behind a block they wait for 5 s.

**Cause.** Nothing can execute such a routine again, so `EndRoutineTransaction` sets `Statement.Writes`. Home then treats the transaction as a writer, whose locks do not expire while a statement runs.

**Test.** test/bugs/clients/sleeping_routine_keeps_read_locks, an expected failure.

## Open

Leaving `Statement.Writes` unset was built, and the case passes with it. But two routines that finish today then got `40001` after their first `COMMIT`, which no client can retry safely:
one that reads, sleeps for 7 s beside an insert and then writes a log row, and one whose read waits for a writer for over 1 s before it updates that row.

A separate flag could keep the second one's wait. The first cannot commit once the insert has passed it, because a transaction is serialized at its commit.
Releasing the locks in `pg_sleep` has the same fault, and also makes a routine without any conflict validate its reads.

A `COMMIT` before the sleep avoids the wait.
