# Some implicit transactions neither lock nor run again

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** These got `40001`: an autocommit `COPY` with more input than a quarter of the query memory or over 64 KiB of notices; `BEGIN; ...; COPY; COMMIT` as one
query; and a pipeline that calls `pg_sleep`, `setval` or an advisory lock function before its first Flush.

**Cause,** from reading the code. They start without locks, and can be executed again only while their input is kept and no effect has left them. Keeping
the input on disk [escaped every limit](autocommit-copy-not-retried.md).

**Open.** Taking locks from their start has not been tried.

**Tests,** expected to fail: test/bugs/clients/large_copy_gets_40001, copy_in_single_query_block_gets_40001 and pipeline_after_wait_gets_40001.
