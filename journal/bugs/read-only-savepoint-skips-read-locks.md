# A block took no read locks in a read-only savepoint

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** A block ran its first query after `SAVEPOINT` and `SET TRANSACTION READ ONLY`, and released the savepoint. Its first write got `40001`, although it had not idled.

**Cause.** The first query took no locks if the transaction was read-only at that time, although the end of the savepoint makes it writable again.

**Fix.** It omits them only if no savepoint can end the mode.

**Cost.** Such a block delays writers, as others do.

**Tests.** `TestReadInAReadOnlySavepointTakesLocks`, test/bugs/transactions/read_only_savepoint_skips_read_locks and read_after_read_only_savepoint_gets_40001, in which another tester (a model) got that error at a query.
