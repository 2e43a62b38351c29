# A pipeline without writes gets `40001` at a row lock (open)

**Found by** an independent tester (a model) of the clients.

**How it shows.** A pipeline reads a table and awaits the result, another transaction changes that table, and the pipeline then locks a row of another. PostgreSQL and
release b8828e1 return the row. A block gets the same error, also in that release.

**Cause.** Such a pipeline now [locks as a block does](flushed-transaction-takes-no-locks.md). It loses its read locks while it idles. A row lock requests them again and
advances the snapshot, which the changed result forbids.

**Failed attempt.** After that conflict, the transaction kept its snapshot and took only the row lock, as in b8828e1. The lock succeeded, but later reads missed the commit of
its previous holder: after `FOR UPDATE`, a count lacked a row that the holder had inserted. That is serializable, but breaks a row lock that serves as a mutex, and the
promise that a read sees every acknowledged commit. b8828e1 gives that stale count too. A block that then wrote also failed at `COMMIT`, not at the statement.

**Why it is open.** No snapshot has both the result that was sent and that commit. A fix would have to grant the lock and fail only a later stale read or write, which needs
row locks that are held and recovered apart from the read locks. A second storage transaction could hold them, and was rejected without being built: a replay of the first would wait for its
locks, and the client would hold a lock while it acts on a result that is known to be outdated.

**Test.** test/bugs/clients/pipeline_without_writes_gets_40001, which is expected to fail.
