# Some implicit transactions neither locked nor ran again

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** These got `40001`: an autocommit `COPY` with more input than a quarter of the query memory or over 64 KiB of notices; `BEGIN; ...; COPY; COMMIT` as one
query; and a pipeline that calls `pg_sleep`, `setval` or an advisory lock function before its first Flush. So could a query of several statements that wrote and then streamed a result.

**Cause.** They start without locks, and can be executed again only while their input is kept and no output has left them.

**Fix.** Each now restarts with locks at the last moment at which it can: before the `COPY` asks for its input, when the kept input reaches its limit, before the first rows are sent, or at the Flush.
The restart repeats the first execution's reads of sequences, which would otherwise see its changes. A notice cannot fail its statement, so notices stay in memory.

**Cost.** The part before the restart runs twice, its `pg_sleep` included. A large `COPY` that has read makes the table's other writers wait until it ends, as one in a block does.
Notices of a statement that has read arrive later.

**Second version.** A tester (a model) of the fix found two regressions. Both executions of the running statement shared one `statement_timeout`; the restart now renews it. And any trigger made a large `COPY` lock,
which now takes a read. The second is only narrowed: such a `COPY` still delays an insert of another key, which gets `55P03` if the client of the `COPY` pauses for 5 s
(test/bugs/clients/large_copy_blocks_unrelated_insert, expected to fail). Locking only its reads would end that, and has not been tried: the coordinator assumes that a transaction which locks has done so for every write.

**What remains.**

| Case | Why |
| --- | --- |
| A large `COPY` that has read nothing gets `40001` if another transaction commits one of its keys, or deletes a parent, first. | One of the two must fail, as in PostgreSQL. Only the code differs from `23505` or `23503`. Locking would stop every other writer of the table for the whole load. |
| A large `COPY` whose first read follows the limit of its kept input, as in an `AFTER` trigger, gets `40001` if that read conflicts. | It can no longer restart. Locking for every trigger was the regression above. |
| Notices above 1/32 of the query memory are sent, and a conflict then gives `40001`. | They cannot be held without bound. A restart from within a notice was not tried. |
| A pipeline stays without locks if it only inserts in its first 1 MiB, or only reads through a row limit. | Its locks would serialize concurrent loads, or delay writers for as long as a cursor is open. |

**Tests.** `TestQueryThatReadsLocksBeforeItsCopy`, `TestQueryThatWritesLocksBeforeItStreams`, `TestFlushedTransactionLocksAsABlockDoes`, `TestFlushRepeatsNoReadOfASequence`,
test/bugs/clients/large_copy_gets_40001, copy_in_single_query_block_gets_40001, pipeline_after_wait_gets_40001 and restart_with_locks_exceeds_timeout.
