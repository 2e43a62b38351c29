# A block read past an ACCESS EXCLUSIVE lock

**Found by** an independent tester (a model) of transactions.

**How it showed.** A block that had only read got the rows of a locked table after 1 s.

**Cause.** Such a block continues without locks after a wait, whatever it waits for. A sibling: once it had no locks, its reads did not look for table locks at all.

**Fix.** It keeps waiting where PostgreSQL would, and its reads without locks wait for `ACCESS EXCLUSIVE` as those of an autocommit statement do.

**Cost.** While such a lock exists in the database, each of those reads needs one more request.

**Tests.** `TestBlockWithoutReadLocksWaitsForAccessExclusive`, and test/bugs/transactions/block_reads_past_access_exclusive_lock.
