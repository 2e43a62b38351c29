# `SKIP LOCKED` and `NOWAIT` met the locks of their own session

**Found by** an independent tester (a model) of the core.

**How it showed.** With one connection and no fault, a job claim in a psycopg pipeline claimed nothing in 40 of 60 tries, which no release did. After an
autocommit statement that had locked a row and written nothing, the next statement skipped that row in 2 to 8% of the tries, also in b8828e1.

**Cause.** Only a block waited for the release of its locks. Any other transaction released them in the background, and so raced with the
session's next statement, or with its own second execution, which has another ID.

**Fix.** A transaction that has requested row locks waits for their release, for at most one heartbeat interval. So does the victim of a deadlock.

**Failed attempt.** Waiting only if the list of held locks had one changed nothing, since a transaction that is not interactive omits its row locks there.

**Cost.** One more round trip for an autocommit statement that locks rows and commits no write, such as a poll of an empty queue or an `UPDATE` that matches no row.

**Tests.** `TestImplicitTransactionWaitsForTheReleaseOfItsRowLocks`, and in test/bugs/transactions, reexecution_skips_own_row_locks and autocommit_row_lock_outlives_statement.
