# A client that stopped reading got a corrupt row, or was never timed out

**Found by** an independent tester (a model) of clients and protocols, and one of containment. A paused `COPY TO` returned a row that ended in bytes of an
error message. A block that stopped reading made a writer wait for 5 minutes. The unread result of a committed statement stayed in memory forever.

**Cause.** The fatal error was written after a partial write. A session in a blocked write counted as busy. After a commit, the write had the
timeout of an idle session, by default none.

**Fix.** Nothing is written after a failed write. A transaction is idle once a write, or a read of `COPY` input, has blocked for 500 ms.
Marking every such wait was tried first, and would have ended the session of a client that is only slow. Each 256 KiB of output must be read within
`idle_in_transaction_session_timeout`, also after a commit, and a termination now keeps its shorter deadline.

**Cost.** Every reply sets a write deadline. A client that is disconnected in a write gets no error message, as in PostgreSQL.

**Tests.** `TestUnreadResultEndsWithoutAnotherMessage`, `TestStalledCopyCountsAsIdle`,
 test/bugs/clients/corrupt_row_after_send_timeout and stalled_reader_blocks_writer,
test/bugs/containment/unread_result_never_times_out.
