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
client of the `COPY` paused (test/bugs/clients/large_copy_blocks_unrelated_insert). That is worse than an explicit `40001` after a real conflict, and was undone. Locking only its reads would avoid both, and has not
been tried: the coordinator assumes in about seven places that a transaction which locks has done so for every write.

**Sibling,** from another tester (a model). A query without `BEGIN` that read, used a cursor or a prepared statement, and wrote got `40001`, because no retry undoes those. It now restarts with locks before them
(`TestImplicitTransactionLocksBeforeWhatNoRetryUndoes`).

**What remains.**

| Case | Why |
| --- | --- |
| Such a `COPY` also gets `40001` if another transaction commits one of its keys, or deletes a parent, first. | One of the two must fail, as in PostgreSQL. Only the code differs from `23505` or `23503`. Locking would stop every other writer of the table for the whole load. |
| **Open:** an autocommit `COPY` with more input than a quarter of the query memory gets `40001` if what its triggers have read changes (large_copy_gets_40001, expected to fail). | See the failed attempt. |
| **Open:** notices above 1/32 of the query memory are sent, and a conflict then gives `40001` (sent_notices_get_40001, expected to fail). | They cannot be held without bound. A restart from within a notice was not tried. |
| **Open:** a pipeline stays without locks if it only inserts in its first 1 MiB, or only reads through a row limit. A conflict then gives `40001` (unlocked_pipeline_gets_40001, expected to fail). | Its locks would serialize concurrent loads, or delay writers for as long as a cursor is open. |

**Tests.** `TestStatementWithManyNoticesIsRetried`, `TestQueryThatReadsLocksBeforeItsCopy`, `TestQueryThatWritesLocksBeforeItStreams`, `TestFlushedTransactionLocksAsABlockDoes`, `TestFlushRepeatsNoReadOfASequence`,
test/bugs/clients/large_copy_gets_40001, copy_in_single_query_block_gets_40001, pipeline_after_wait_gets_40001 and restart_with_locks_exceeds_timeout.
