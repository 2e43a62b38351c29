# An autocommit statement lost every deadlock with queue workers

**Found by** an independent tester (a model) of the core.

**How it showed.** Four workers claimed jobs with `SKIP LOCKED` in blocks. An autocommit `DELETE` of one account's pending jobs got `40001` in 14 of 20 executions. With more workers, some of those got `40P01`.

**Cause.** After two conflicts the statement locks its scan, and then waits for a row that a worker holds. The worker's update waits for the scan. The statement is rightly the victim, but
it released everything, and in each of its 100 attempts another worker held a row. If it had read past a worker's write lock, its reads counted as shown to its client, and the worker was the victim.

**Options.** Ranking the restart count before the harm would fail a worker, whose client has seen its job. A table lock would starve, because `SKIP LOCKED` passes queued requests.

**Fix.** It applies to the one statement that holds the lock of restarted transactions. If it would be the victim while an update lock waits for a row lock, it first withdraws its predictions, and so learns which
rows it needs. If it is the victim while it requests those, it loses its token and its read and write locks, but gets or keeps every row lock that is not contested. Workers then skip those rows. The
coordinator handles that as any loss of locks, so it validates its reads. A cycle through such a row lock is always broken at the statement. The reads of a restarted statement never count as shown.

**Cost.** The statement holds those rows while it waits for the others, as in PostgreSQL.

**What remains.** The limit of 100 attempts still applies if workers claim new matching rows before every attempt. A row lock that is escalated to a whole index is not retained.
Neither showed in two runs with up to 24 workers, an empty queue or 30,000 jobs.

**Tests.** `TestAutocommitUpdateBesideQueueWorkersFailsNoTransaction`, `TestRepeatedAutocommitVictimRetainsItsFreeRows`, `TestRetainedRowLockMakesNoOtherTransactionAVictim`, and
test/bugs/history/autocommit_write_starves_beside_queue_workers.
