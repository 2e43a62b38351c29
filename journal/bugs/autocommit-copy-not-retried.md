# An autocommit `COPY` could get `40001`

**Found by** the history check, after which the documents listed it as a limit. It showed if another transaction changed a row that a trigger had read,
or committed one of over 4,096 keys first.

**Cause.** The client sends the input once, so the statement could not be executed again, and it took no locks.

**Fix.** The query node keeps the input in query memory, and a retry reads it again. Locking as a block does was rejected: a large
`COPY` would then make the table's other writers wait until it ends.

**Failed attempt.** The first fix kept up to 256 MiB in a temporary file. A tester filled 1 GB of disk with five connections whose rows a `WHERE` discarded.
It also let a retried `COPY FROM` end with the CopyDone of a later `COPY TO`, which is now a property of each result.

**Cost.** A `COPY` can hold a quarter of its database's query memory, while half of that is free. With more input, it [locks its
reads](implicit-transaction-neither-locks-nor-retries.md). After two conflicts it locks its reads, so the writers of those rows wait until it ends.

**Tests.** `TestAutocommitCopyIsRetried`, `TestRetriedCopyAsksForItsInputOnce`, `TestCopyKeepsOnlyTheInputThatFitsInMemory`,
`TestRetriedPipelineEndsOnlyItsCopyToWithCopyDone`, test/bugs/sql/copy_input_fills_temporary_directory.
