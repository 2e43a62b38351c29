# A batch without writes read before its statement had begun

**Found by** an independent tester (a model) of clients' histories. In a split database, the trigger of a hot row missed its own connection's previous commit.

**Cause.** A batch takes its snapshot with the row's lock, and then takes the waiting statements, some of which arrived later. A commit validates
the reads, but a batch whose statements all failed or wrote nothing has no commit.

**Fix.** Such a batch returns the statements that arrived after it asked for the lock to the front of the queue.

**Cost.** Those statements take one more round trip.

**Tests.** `TestBatchWithoutWritesSeesEarlierCommits`, test/bugs/history/hot_row_batch_misses_own_commit and hot_row_batch_reads_stale_snapshot.
