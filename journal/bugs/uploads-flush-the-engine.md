# Each upload flushed the engine

**Found by** the history checker of an independent tester (a model), [on an overloaded machine](slow-export-beside-bulk-writes.md). Without a fault, the backup's lag reached 25 s, and writes stalled for 23 s.

**Cause.** A node [records its last upload](nodes-disagree-on-the-backup-store.md) durably. That record was a key of the engine, which has no log of its own, so each shared object and each tombstone flushed the memtable.
One node uploaded 1,143 objects in 4 minutes. Each flush adds a sublevel to level 0, and every read visits all of them. The stalls of a repeated run coincided with 100 to 225 sublevels, and writes stop at 200.
Compactions took 44% of the storage nodes' CPU time. The uploader also waited for each flush. The first run had no metrics, so it is only presumed to have had this cause.

**Fix.** The record is a file of one sector.

**Tried first.** A second concurrent compaction on nodes with two processors, so that level 0 is compacted within itself during a long compaction. It treats the symptom, still reached 52 sublevels, and was not kept.

Runs of 4 minutes with seed 2 and ranges of 256 KiB, on 8 cores that other work shared unevenly. The busy loops ran on those cores from 70 s on.

| | Busy loops | Most sublevels | Stalls above 3 s | Longest | Lag samples above 10 s |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 225 | 9 | 13.1 s | 3 |
| Before | 16 | 37 | 14 | 4.7 s | 2 |
| After, three runs | 0 | 23 to 27 | 0 | | 0 |
| After | 16 | 16 | 2 | 3.4 s | 0 |
| After | 32 | 17 | 29 | 4.9 s | 4 |

**What remains.** The last run failed the check, with a lag of up to 10 s. Each storage node got 0.3 processors in it. Its exports were spread over their sequential requests to all ranges.

**Cost.** A restart replays more of the Raft log, as it did before that record existed.

**Tests.** `TestUploadsDoNotFlushTheEngine`: 100 deletions created 237 tables before, and 15 after.
