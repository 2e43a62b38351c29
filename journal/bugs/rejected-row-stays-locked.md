# A row that the filter rejected stayed locked

**Found by** an independent tester (a model) of SQL results.

**Symptom.** After `UPDATE ... WHERE id = 1 AND state = ...` matched no row, `SKIP LOCKED` omitted that row until the block ended.

**Cause.** A lookup by unique key locks the row as it reads it, before the rest of the filter runs.

**Fix.** A scan of one key with a filter without effects releases the lock, by a rollback to a savepoint, which keeps the read.
Any other filtered scan locks the rows that have passed. Always locking afterward was rejected, because blocks that compare and
set one row would deadlock on the upgrade of their read locks. One case of `TestWaitThatPostgreSQLLacksEnds` expected the needless
wait. It now expects none, and a new case shows that the read stays protected.

**Cost.** One more round trip for an unmatched update in a block, and for an update of several keys with a further filter.

**Tests.** test/bugs/sql/unmatched-update-keeps-row-lock and `TestSQL/query/locking`.
