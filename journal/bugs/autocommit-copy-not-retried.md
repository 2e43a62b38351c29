# An autocommit `COPY` could get `40001`

**Found by** the history check, after which the documents listed it as a limit. It showed if another transaction changed a row that a trigger had read,
or committed one of over 4,096 keys first.

**Cause.** The client sends the input once, so the statement could not be executed again, and it took no locks.

**Fix.** The query node keeps the input, beyond 64 KiB in a temporary file, and a retry reads it again. Locking as a block does was rejected: a large
`COPY` would then make the table's other writers wait until it ends.

**Cost.** Up to 256 MiB of temporary space per running `COPY`. A longer input is not kept, so that one tenant cannot fill the disk with rows that
`WHERE` discards, and such a `COPY` can still get `40001`.

**Tests.** `TestAutocommitCopyIsRetried`, `TestRetriedCopyAsksForItsInputOnce`.
