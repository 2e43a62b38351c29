# A block without locks misses a commit

**Found by** an independent tester (a model).

**How it showed.** A block read a row and idled. Another session changed that row and a second table. The block then read the second table's old row (block_without_locks_misses_commit).

**Cause.** An idle block that has only read loses its locks. Once one of its reads has changed, no later snapshot agrees with what it has returned, so it keeps its snapshot. Section 3 of docs/guarantees.md stated that exception, and section 2 did not.

**Fix.** The behavior stays: the block is serialized before the commit that it misses, as under PostgreSQL's `REPEATABLE READ` and `SERIALIZABLE`, and the alternative is `40001` for a block that only reads. Both sections now name the exception. It is safe only if such a block cannot write.
An independent tester (a model) read the code and tried 29 scenarios, including `COPY`, `MERGE`, DDL, grants and savepoints. None changed a permanent table or the catalog. `nextval`, `setval` and writes to temporary tables succeed, and are outside the serial order anyway.

**Test.** `TestBlockThatMissedACommitCannotWrite`.
