# A snapshot with a large row never completed on a slow link

**Found by** an independent tester (a model) of replication, with a row of 12 MB at 40 Mbit/s.

**Cause.** A message could not end inside a value, the sender repeated it every 500 ms, and the receiver gave up after 2 s without a whole one.

**Fix.** A chunk is sent in parts of at most 512 KiB, and the interval of repetitions follows the link, up to 2 s. The sender also says every 500 ms that it has
not given up, which covers a chunk that takes long to read. A longer timeout at the receiver was rejected, because abandoned snapshots would hold its four slots.

**Cost.** One more copy of each chunk.

**Tests.** `TestSnapshotSplitsALargeValue`, `TestSnapshotOutlastsAPauseOfItsChunks`, test/bugs/replication/snapshot_of_large_row_never_completes.
