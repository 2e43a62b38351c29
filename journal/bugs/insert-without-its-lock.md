# An insert left its lock to a later request

**Found by** an independent tester (a model) of transactions.

**How it showed.** After about 100 similar blocks, an insert into a table without a unique key sent no request. It succeeded in a deleted database,
`LOCK TABLE IN SHARE MODE` was granted beside it, and its `COMMIT` then waited without `lock_timeout`.

**Cause.** The lock of an insert into an index that no transaction had read was deferred, to save a round trip. A sibling: a write under the span lock of an
earlier bulk load sent no request either.

**Fix.** The shortcut is deleted, with its statistics and the prediction of catalog locks that served it. Keeping it while no `lock_timeout` is set would
have fixed only the last symptom. A statement that writes now always reaches home.

**Cost.** One round trip for each such insert of a block, such as the history row of TPC-B.

**Tests.** `TestInsertIntoAnUnreadTableIsLockedByItsStatement`, which replaces the test of the shortcut, `TestWriteWithoutALockRequestNoticesADeletedDatabase`,
and test/bugs/transactions/deferred_insert_succeeds_after_deletion and commit_wait_ignores_lock_timeout.
