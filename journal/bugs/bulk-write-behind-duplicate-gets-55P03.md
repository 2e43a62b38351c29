# A bulk insert behind an uncommitted duplicate got `55P03`

**Found by** an independent tester (a model) of the core.

**How it showed.** An idle block had inserted one key. An insert of 40,000 rows that included it failed after 5 s, where PostgreSQL waits.

**Cause.** A large write locks spans. Home cannot tell whether it includes the holder's key, and took the wait for one that PostgreSQL lacks.

**Options.** Counting every such wait as PostgreSQL's would make a load without a duplicate hang behind an idle block, whose client may be awaiting that load.

**Fix.** After those 5 s the coordinator lists the locks. If one excludes a key that it writes, it waits for that key alone, under the same `lock_timeout`, and then repeats its request. This covers blocks too.

**Two gaps,** which an independent tester (a model) reproduced. The listing had only a holder's first 256 locks, so it now returns those of the requested span in pages.
And a holder that had already idled for 30 s ended with `25P03` before the coordinator could check. Home now terminates it only for a request that states that its keys have been checked.

**Cost.** One request per 256 locks, and two more, after a wait of 5 s. A bulk write without a duplicate also waits those 5 s for a holder that has idled for 30 s.

**Behind a span.** If the holder's own lock covers a span, its heartbeats [tell whether it has written the key](escalated-row-locks.md), which test/bugs/history/insert_behind_bulk_duplicate_gets_55P03 checks.
Behind another bulk write, neither node has both sets of keys. So after the first 5 s the waiter requests up to 4,096 of its keys singly, and the heartbeats report on those. Without a duplicate, `55P03` now takes 10 s.

**Tests.** `TestBulkInsertWaitsForADuplicateInAnotherBulkInsert`, test/bugs/transactions/bulk_insert_behind_bulk_duplicate_gets_55P03,
`TestBulkInsertWaitsOnlyForTheIdleHolderOfADuplicate`, `TestBulkWriteTerminatesAnIdleHolderOnlyAfterCheckingItsKeys`, and in test/bugs/history
bulk_insert_behind_duplicate_gets_55P03, bulk_insert_behind_many_locks_gets_55P03 and bulk_insert_terminates_holder_of_duplicate.

## Open

A block requests its span after 4,096 keys, before it has computed the others, so it cannot find a later duplicate. Buffering the whole statement first would leave its verified keys without a lock.
Behind another bulk write, a larger autocommit insert checks only a sample. The expected failure is test/bugs/transactions/bulk_insert_with_late_duplicate_gets_55P03.
