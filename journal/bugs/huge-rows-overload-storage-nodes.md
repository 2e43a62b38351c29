# Rows of 14 MB exceeded a small node's memory, and delay neighbors

**Found by** an independent tester (a model) of containment. Twelve databases that updated such a row took a storage node of 512 MiB to 581 to 776 MiB. On nodes of
1 GiB, eight of them raised the p99 of their neighbors' inserts from under 35 ms to about 1 s. **The delay is reduced, and not fixed.**

**Cause.** One command holds the row and the value that it replaces, and the log that a node's ranges share takes nothing else meanwhile. A heap profile
showed about twelve copies of a command of 28 MB, so one is too much for 512 MiB. Every leader proposed them back to back, and a refused request was sent again at once.

**Fix.** A node refuses a write whose old and new values exceed 1/24 of its memory, with `53200`. That cannot happen from 1 GiB on, and never to a deletion. Commands from 8 MiB
take turns, at 1/72 of the node's memory per second and at most 32 MiB/s, in a queue of databases. Barring only the last writer let two heavy ones starve a third (test/bugs/containment/huge_writers_starve_neighbor). A refused request waits 50 ms per MB before it is sent again.

| Change, in single runs on a busy machine | Neighbors' p90 and p99 in ms | Peak MiB of 512 |
| --- | --- | --- |
| None | 238, 677 | 567 |
| The delay of refused requests | 280, 986 | 604 |
| That, and turns | 30, 182; 29, 276; 31, 326 | 511, 545, 478 |

**What remains.** A neighbor that arrives behind one such command still waits 200 to 500 ms for it, and one later run on an overloaded machine had a p99 of 988 ms. No pause between commands removes that.

A second attempt timed the stages that a neighbor waits for, on 32 cores with 50 to 85 runnable threads. None dominates. Where they took over 8 ms, the means for a row of 14 MB were 30 to 40 ms to propose it,
45 to copy it to the log, 60 to 90 to send it, 55 to 70 for each log write, 50 to 75 to copy it to the engine's batch, and 40 to 70 to commit that. A prototype moved the copy to the batch out of the loop, and kept the large buffers of the log,
the outboxes and the connections.

| Neighbors' p99 in ms, alternating runs | | | |
| --- | --- | --- | --- |
| Unchanged | 521 | 1,098 | 924 |
| Prototype | 603 | 863 | 491 |

The script's limit is 100 ms or ten times the baseline, which was 18 to 67 ms. In two runs the prototype's writers also got `53000`, so it was discarded. The log write and the engine's commit take one command
whole, so values would have to be stored and replicated in chunks. That changes the storage format, and was not attempted.

A third attempt removed one suspect at a time, in builds that are not correct products, with 40 to 90 runnable threads.

| Change | Neighbors' p99 in ms, in runs that alternated with unchanged ones |
| --- | --- |
| None | 510 to 1,492, in nine runs |
| Each writer has its own range | 392, 759, 1,657 |
| No export to the backup | 595, 618, 460 |
| Memtables of 96 MiB, so that no batch forces a flush | 648, 616, 559 |
| The change log omits the row, which halves the command | 179, 332, 121 |
| That, and own ranges | 180, 175, 257 |

Only the command's size matters. A command that held the row once, for both the data and the change log, might gain up to a factor of four. It would change the log's format and still exceed 100 ms, so it was not built.

A fourth attempt put the row into the log's entry once, as an S2 block with long copies, which the compressed form of a batch could already express. It saved the leader's memory (see below), but was undone.
The neighbors' p99 was 183, 161 and 222 ms with it, and 119, 181 and 118 without, in alternating runs. The engine's batch still held every copy, and the loop spent time on finding and expanding them.

**Cost.** A node of 1 GiB leads about one insert of 14 MB per second, or half as many updates. A statement waits for its turn until its own timeout. A limit of 10 s failed 6 of 24 concurrent deletions
on an idle cluster, as a tester (a model) showed with test/bugs/containment/huge_row_deletes_time_out.

**Tests.** `TestDatabasesTakeTurnsAtHugeWrites`, `TestSmallNodeRefusesToReplaceHugeRowButDeletesIt`, test/bugs/containment/storage_node_memory.
test/bugs/containment/large_rows_delay_neighbor shows what remains.

**Open.** At 62192f4, on an overloaded machine, test/bugs/containment/storage_node_memory saw 514 MiB with `--memory 512MiB` in its one run. Ten later runs had 404 to 470 MiB.
The peak comes from the inserts, which are not refused. A heap profile then had seven copies of one command of 27 MiB, in the entry, Raft's clone of it, the log, the message, the frame, the socket and the engine's batch. With the
buffers of `mvcc.Writer`, the live heap exceeds its limit of 239 MiB, so the peak depends on how full the caches are. Refusing those inserts or shrinking the block cache would cost every small node, and neither was done.

test/bugs/containment/storage_node_memory_with_full_caches fills the caches first, and so repeats it. Most of these runs shared four cores with two others.

| Change | Peak MiB of 512 |
| --- | --- |
| None | 616, 634 |
| The loop keeps no scratch buffer of a huge command | 627, 628 |
| That, and the entry holds the row once | 485, 512, 510, 520, 521 |
| Both, and a heap limit of 171 MiB in place of 239 | 519, 519, 521 |
| Both, and a third of the block cache | 470, 531, 536 |
| Both, and half of each cache | 505, 520, 524, 512 |
| Both, half of each cache and the lower heap limit | 557, 474, 442 |

None is kept. 6f78cf00 had the first two, and an independent tester (a model) showed that a follower then reached 529 to 650 MiB while it caught up, against 346 without them
(test/bugs/containment/follower_exceeds_memory_during_catch_up). Each insert still makes its leader allocate about 700 MB in all, for its resent requests, the command, flushes, compactions and the backup's reads. In one sampled run the Go heap stayed within its limit, and
the mappings outside it grew by 70 MiB, probably for the blocks of a compaction. Neither is bounded by an admission of commands, so a fix needs rows that are stored in chunks.
