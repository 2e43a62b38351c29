# `AND CHAIN` kept an access mode that PostgreSQL undoes

**Found by** a fuzzer that compared the protocol's messages with PostgreSQL's. Release 808e25a9 has it too.

**How it showed.** After `BEGIN READ ONLY`, an error and `ROLLBACK AND CHAIN`, an insert got `25006`. PostgreSQL accepts it.

**Cause.** In PostgreSQL the access mode is a setting, which an abort undoes before it is chained. A failed block kept its last mode here.

**Fix.** An error outside a savepoint returns to the mode with which the transaction started. The first attempt used the session's default, but PostgreSQL 17 keeps a mode that was itself chained.
The same comparison found a sibling: `ROLLBACK AND CHAIN` undoes a mode that was set inside an open savepoint.

**Regression.** That fix lost a chained read-only mode at the second error of a failed block, so the next chained block accepted writes. An independent tester (a model) found it by comparing
500 random sequences of transaction commands with PostgreSQL. The failed block now keeps the mode.

**Test.** test/bugs/sql/chain_after_failure_stays_read_only, recorded from PostgreSQL.
