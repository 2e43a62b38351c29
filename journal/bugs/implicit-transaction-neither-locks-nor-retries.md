# Some implicit transactions neither locked nor ran again

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** These got `40001`: an autocommit `COPY` with more input than a quarter of the query memory or over 64 KiB of notices; `BEGIN; ...; COPY; COMMIT` as one
query; and a pipeline that calls `pg_sleep`, `setval` or an advisory lock function before its first Flush. So could a query of several statements that wrote and then streamed a result.

**Cause.** They start without locks, and can be executed again only while their input is kept and no output has left them.

**Fix.** Each but the large `COPY` now restarts with locks at the last moment at which it can: before the `COPY` asks for its input, before the first rows are sent, or at the Flush.
The restart repeats the first execution's reads of sequences, which would otherwise see its changes. A notice cannot fail its statement, so notices stay in memory.

**Cost.** The part before the restart runs twice, its `pg_sleep` included. A query whose client pauses in such a `COPY` or result counts as an idle block.
Notices of a statement that has read arrive later.

**Second version.** A tester (a model) of the fix found two regressions. Both executions of the running statement shared one `statement_timeout`; the restart now renews it. The other is the attempt below.

**Failed attempt.** An autocommit `COPY` also restarted with locks when its kept input reached the limit. It then locked whole indexes, so every other writer of the table waited for the whole load, and got `55P03` if the
client of the `COPY` paused (test/bugs/clients/large_copy_blocks_unrelated_insert). That is worse than an explicit `40001` after a real conflict, and was undone.

**Third version.** A transaction that cannot restart now locks only its reads, in place. Its writes and conditions are locked and verified at the commit, as without locks, and a condition that is rolled back makes it lock and validate all reads again.
A large `COPY` and a statement with many notices start that while they can still be retried. Any other starts once it has read and written. A change of a row that such a `COPY` has read now waits for its end, and the `COPY` waits for the writers of
what it reads, so either can get `55P03` behind an idle client. Above about 12,000 read rows its read locks cover whole indexes.

**Sibling,** from another tester (a model). A query without `BEGIN` that read, used a cursor or a prepared statement, and wrote got `40001`, because no retry undoes those. It now restarts with locks before them
(`TestImplicitTransactionLocksBeforeWhatNoRetryUndoes`).

**What remains.**

| Case | Why |
| --- | --- |
| Such a `COPY` also gets `40001` if another transaction commits one of its keys, or deletes a parent, first. | One of the two must fail, as in PostgreSQL. Only the code differs from `23505` or `23503`. Locking would stop every other writer of the table for the whole load. |
| A pipeline that has sent rows through a row limit gets `40001` if one changes before its first write. | No serial order has both, as for a block that idles. Locks from the start would delay writers for as long as a cursor is open. |
| A transaction that locks only its reads gets `40001` as a deadlock's victim. | It cannot run again, so the lock table prefers a victim that can. |

**Tests.** `TestStatementWithManyNoticesIsRetried`, `TestQueryThatReadsLocksBeforeItsCopy`, `TestQueryThatWritesLocksBeforeItStreams`, `TestFlushedTransactionLocksAsABlockDoes`, `TestFlushRepeatsNoReadOfASequence`,
`TestLargeCopyLocksOnlyItsReads`, `TestConflictBeforeTheFirstSentNoticeIsRetried`, the simulation's `TestRandomTransactionsThatLockOnlyReads`, test/bugs/clients/sent_notices_get_40001 and unlocked_pipeline_gets_40001,
test/bugs/clients/large_copy_gets_40001, copy_in_single_query_block_gets_40001, pipeline_after_wait_gets_40001 and restart_with_locks_exceeds_timeout.

**Regression.** An independent tester (a model) of this fix found that a query that only reads took locks once its notices were sent, and so got `40001` beside DDL and
`55P03` behind an idle writer. It now stays at its snapshot (`TestReaderWithSentNoticesTakesNoLocks`).
A volatile function that happens only to read still takes the locks, because it may write after its notices are sent. It now gives them up in place of either error, and requests them again at its first write
(`TestVolatileReaderWithSentNoticesPassesAnIdleWriter`, `TestVolatileReaderWithSentNoticesOutlivesDDL`, test/bugs/clients/volatile_reader_with_notices_gets_55P03).
It still waits for 5 s behind an idle writer. Giving up after 1 s, as a block does, was rejected: a function that then writes would get `40001` where it now succeeds.

A tester (a model) showed that the exemption for readers failed a later write of the same query with `40001`. It now applies only to the last statement (`TestReaderWithSentNoticesLocksIfAnotherStatementFollows`).

A `STABLE` function that wrote through a volatile one also got that error. A body is planned statement by statement, so the write is unknown when the notices are sent. The exemption now applies only in a database
without a volatile function, other than those of triggers (`TestStableFunctionWithSentNoticesLocksIfItCanCallAWriter`, test/bugs/clients/stable_wrapper_with_notices_gets_40001).
In any other database, a `STABLE` reader with as many notices now delays writers, and waits 5 s behind an idle one.

An independent tester (a model) showed that such a reader then got `55P03` from its `lock_timeout` at a later read. That read now gives up the locks too
(`TestLaterReadOfAReaderWithSentNoticesPassesAnIdleWriter`, test/bugs/clients/stable_reader_with_notices_gets_55P03).
