# A bulk insert behind an uncommitted duplicate got `55P03`

**Found by** an independent tester (a model) of the core.

**How it showed.** An idle block had inserted one key. An insert of 40,000 rows that included it failed after 5 s, where PostgreSQL waits.

**Cause.** A large write locks spans. Home cannot tell whether it includes the holder's key, and took the wait for one that PostgreSQL lacks.

**Options.** Counting every such wait as PostgreSQL's would make a load without a duplicate hang behind an idle block, whose client may be awaiting that load.

**Fix.** After those 5 s the coordinator lists the locks. If one excludes a key that it writes, it waits for that key alone, under the same `lock_timeout`, and then repeats its request. This covers blocks too.

**Cost.** Two requests after a wait of 5 s.

**What remains.** These were read in the code, and not reproduced. The wait still ends with `55P03` if the key is not among the holder's first 256 locks, or if the holder's own lock covers a span. A holder that has already idled for 30 s when the span is requested
still ends with `25P03`. Home would need the keys of both transactions to decide these.

**Tests.** `TestBulkInsertWaitsOnlyForTheIdleHolderOfADuplicate` and test/bugs/history/bulk_insert_behind_duplicate_gets_55P03.
