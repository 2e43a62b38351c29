# A block without locks kept its snapshot for good

**Found by** an independent tester (a model) of clients.

**How it showed.** After a leader's crash, a block that had only read missed a later commit to another table, and its first write got `40001`. Without a fault, the second holder of an advisory lock
missed the first one's commit, because an earlier read of its block had given up on a lock after 1 s.

**Cause.** Once home had ended the locks of such a block, the coordinator read at the old snapshot until the first write. That is needed only if one of the earlier reads has changed.

**Fix.** The first read of each statement validates the earlier reads, and advances the snapshot if they hold. The statement ends by requesting all locks again, without a wait. Requesting them before the read was rejected:
a read that had just given up on a lock would wait for it again. After an advisory lock is acquired, a failed validation replays the block, as it does for a row lock.

The same tester showed that such a block also kept the old schema. If its reads hold, and the DDL has changed no table that it has used, its statement now restarts under the new catalog. If a function or a type has changed too, that needs a replay.

**Siblings,** from a tester (a model) of the fix. A function in an autocommit statement also read its old snapshot after an advisory lock; it now advances it, or restarts. And a statement that reads no row, such as `SELECT now()` or a buffered `FETCH`,
got `40001` after any DDL once one of the block's rows had changed; it now passes DDL that does not concern the block.

That advance caused a regression, which another tester (a model) found: a query that streamed rows between the lock and its next read could not restart, and got `40001`. It now advances before it sends rows or notices, at the cost of one read.

Two more siblings were found by a model that read this fix (`TestQueryReadsNoOldSnapshotUnderAnAdvisoryLock`). An implicit transaction kept its snapshot if it was read-only, or had streamed before the lock. The latter now advances at its next query, in a routine too,
and gets `40001` if rows that it has sent have changed. Advancing within the running query was rejected: PostgreSQL does not, and a long scan that calls `pg_try_advisory_lock` would fail.

**Failed attempt.** The block was first replayed after any change of a function or a type, because the catalog tracks only the use of relations. Blocks that only read then got `40001` or `57014` from a replay that they did not need. It is now replayed only if a
table or function of its running statement has changed.

That left it calling a replaced function (test/bugs/clients/block_calls_replaced_function). A transaction now lists the functions that it binds or runs, and records whether it uses a type outside its tables' columns. A change of another function or of unused types,
and the drop of an unused sequence, need no replay (`TestBlockWithoutLocksFollowsDDLOnUnusedFunctionsAndTypes`). PostgreSQL 17 calls the new definition at every isolation level, even after the old one. That is not serializable, so such a block keeps its snapshot.

An altered sequence then still counted as used, because a plan holds its parameters before it takes a value (test/bugs/clients/block_keeps_snapshot_after_sequence_ddl). It now counts if the transaction has used it
or a table with a default on it.

Any altered schema also counted as used, and all types counted as one (test/bugs/clients/block_keeps_snapshot_after_schema_ddl). The binder now lists the types that a statement names. A change of a schema's name or
`USAGE` privilege counts if the transaction has used one of its members, or if one of them would hide another name (`TestBlockWithoutLocksKeepsItsSnapshotOnlyForDefinitionsThatItHasUsed`). Every extension still counts as used.
An independent tester (a model) then found two uses that were not registered, so that a block followed DDL which changed an earlier result: the domain of a `PREPARE` parameter, and an index named as `regclass`.
`EXECUTE` now registers the former, and the latter counts as a use of its table (test/bugs/clients/block_misses_domain_and_index_ddl).

**Regressions of passing unrelated DDL,** from a tester (a model). The later statements of the same query skipped the schema check, and so saw an old view or no new table; each check now repeats the test (`TestIgnoredDDLAppliesToTheLaterStatementsOfAQuery`).
That test also used the query node's cached schema, which can lack later DDL; it now asks storage (`TestCachedSchemaHidesNoLaterDDLFromABlockWithoutLocks`). And `nextval` did not pass such DDL, which failed the `COMMIT` of a held cursor
(`TestOutdatedBlockTakesSequenceValuesAfterUnrelatedDDL`). Each such check or call costs up to three more round trips.

Another tester (a model) found that the block followed `ALTER TYPE` on a column of a temporary table that it had read, and saw both labels. The committed catalog has no such table, so its use now counts as a use of types
(`TestBlockWithoutLocksKeepsTheTypesOfItsTemporaryTables`). So does a cast in the form of a function call.

**Cost.** Up to three more round trips per statement while a block has no locks and its reads hold. Such a block delays writers again. A block that acquires an advisory lock after its earlier results have changed gets `40001` at its next read, as can one that is replayed for DDL.

**What remains.** A block keeps its snapshot and its schema once a row or a definition that it has read has changed, because no serial order has both its earlier results and the latest state. It also does if it would need a replay, and has used a cursor or `COPY`.

**Tests.** `TestReadingBlockRecoversItsLocksAfterACrash`, `TestBlockWithoutLocksReadsTheLatestRowsUntilItsReadsChange`, `TestHolderOfAnAdvisoryLockReadsNoOldSnapshot`, `TestBlockWithoutLocksFollowsDDLOnWhatItHasNotRead` and the others of their file,
test/bugs/clients/stale_read_after_leader_crash and stale_read_under_advisory_lock.
