# Libraries reported the commit of a block that was rolled back

**Found by** an independent tester (a model) of clients and connectors. An app caught the error of a nested transaction, and psycopg, Django or
Active Record returned normally without the outer write.

**Cause.** Libraries assume that `SAVEPOINT` and `RELEASE` fail only with the connection, and ignore the tag `ROLLBACK` of a `COMMIT`. Both statements could get
`53400`, or `40001` in a block whose replay had failed.

**Fix.** The budget and a lost block refuse neither. After `ROLLBACK TO` in a lost block, or a `SAVEPOINT` without memory, `COMMIT` gives an error even if the
block has failed again. Keeping the outer write after such a deadlock is not serializable, because the client has seen the rows that changed.

**Cost.** None.

**Tests.** `TestLostBlockFailsItsCommitAfterANestedTransaction`, `TestSavepointsAreNeverThrottled`, test/bugs/clients/caught_deadlock_loses_outer_write,
throttled_savepoint_loses_outer_write and throttled_release_loses_outer_write.

A tester of this fix found that `ROLLBACK TO` in a lost block panicked on a temporary table, after which `COMMIT` rolled back silently again.
Such a block now leaves its data alone until the full rollback. test/bugs/clients/rollback_to_after_deadlock_gives_XX000 shows it.

Another tester (a model) of clients found the same loss through `CLOSE` and `DEALLOCATE`, which psycopg, Django and SQLAlchemy send by themselves and whose errors they ignore. Neither now gets `53400`, or starts a
postponed replay, whose timeout would be ignored too (`TestReleaseOfSessionResourcesIsNeverThrottled`, `TestDeallocateLeavesAnInterruptedReplayToTheCommit`).
