# Reclaiming space in bounded pieces

## Problem

Pebble compacts when writes fill its levels, so an idle node keeps deleted data. The node therefore called `DB.Compact` on all keys once
an eighth of the engine was garbage. `test/bugs/operations/reclaim_fills_disk` showed the result: on disks that were 60% full, all three nodes exited with ENOSPC.

Pebble's source explains it. `Compact` runs one compaction per level, over every table of that level that overlaps the span and every table below those.
The inputs stay until the compaction ends. The limit that Pebble derives from free space (`expandedCompactionByteSizeLimit`) applies only to optional
additions to the inputs. Replicas hold the same garbage and used the same timer, so they failed together.

## Options

| Option | Verdict |
| --- | --- |
| `parallelize=true` | Not built. It splits only at gaps between tables, and queues all parts without a check of free space. |
| Delete-only compactions with excises | Not built. A partly deleted table keeps its whole file, and point deletions are not covered. |
| `Compact` on the span of each table with tombstones | Not built. One flush of tombstones can span all databases. |
| Pieces of 64 MiB, selected by garbage | Chosen |

The key space is cut after every 64 MiB of tables. Each table's estimate of the bytes that it deletes is divided among the pieces that it overlaps. That is
coarse for a wide table, but its first compaction cuts it into narrow ones, and the plan is computed again after each piece. A piece is compacted if over an eighth of it is
garbage, and the largest step's input, less that garbage, fits in half of the free space. A call pauses as long as it works, and ends after 10 s.
Each node's calls have an offset from Fibonacci hashing of its ID: 0, 28 and 11 s in the period of 45 s for nodes 1 to 3. This is no lock. Two replicas can
still coincide, which costs only bandwidth now.

## Measurements

One engine with 150 prefixes of 10 MB of random values, 1,461 MiB in all. Every fifth prefix was deleted. The runs alternated on three cores and a shared virtual disk.

| Design | Peak above the initial size, MiB | Written, MiB | Final size, MiB | Duration, s |
| --- | --- | --- | --- | --- |
| All keys | 799, 798, 825 | 2,688, 2,865, 2,588 | 1,167 | 10.6, 13.3, 11.8 |
| Pieces, one call | 40, 21, 72 | 1,318, 980, 1,114 | 1,212, 1,246, 1,267 | 10.4, 10.6, 10.1 |

The cost is time: one call returned 66 to 85% of the garbage, and the rest waits for later calls. No engine above 2 GB was measured.

On three disks of 3 GiB that were loaded until writes were refused, at 61%, every second row of 85 databases was deleted. Usage was at most 71% in samples, and 60 to 62% after 80 s. No node exited.

## Congestion

Bulk writers were delayed from 16 sublevels in level 0. Small tables that each overlap only their neighbor form a chain with many sublevels and a depth of 2, which
Pebble has no reason to compact. An inherited measurement has a `COPY` at a seventh of its speed for that reason. The engine now also requires a `FillFactor` of 2 in level 0:
an overlap depth of 8 that no running compaction covers. `TestChainOfTablesIsNoCongestion` builds such a chain.

`Compact.EstimatedDebt` was the first guess. It counts the whole base level as soon as level 0 has one table, so it has no useful threshold. It is exported as a metric.

## Files at 1 TB

Pebble's target sizes double from the base level on, which gives 64 MiB in the last level of 1 TB, and about 20,000 tables by calculation. They are now capped at that size, which also bounds a
compaction. The default of 1,000 open files was the real limit. It is now one per 8 KiB of block cache, up to 32,768 and half of the process's limit. The effect on reads is not measured.

## Quiet nodes

A node counted as quiet with up to three flushes in 45 s, which is about 100 MB, and so also at the fleet's load. It then flushed every 45 s and compacted by hand. Such a flush adds a sublevel of 4 to 5 MB, and four
of them rewrite 50 to 110 MB of the base level (inherited). A node is now quiet only below an eighth of a memtable in 45 s. At that rate Pebble compacts level 0 by itself at least every 24 minutes.

Three clusters of one storage node and 150 MB ran the app mix at 6,000 operations/s for 360 s, once and at the same time. They overloaded their five cores, and up to 0.3% of the operations timed out, so the latencies say nothing.

| Variant | Flushes | Bytes that compactions wrote, MB | CPU µs per operation |
| --- | --- | --- | --- |
| Quiet whenever it is called, as before at this load | 11 | 445 | 188 |
| **Quiet by written bytes** | 7 | 262 | 183 |
| And memtables of 128 MiB, with a fourfold delay of the flush for range tombstones | 3 | 74 | 178 |

The larger memtable was not adopted. It had hardly begun its cycle of compactions, so the last row overstates its gain. In three earlier alternating runs at 0.4 ms it had raised a read's maximum from 15-29 to 34-51 ms (inherited),
and that stall is still unexplained. Memtables stay at an eighth of the caches' memory, within 8 to 32 MiB. Log segments stay at 32 MiB, since they force no flush before such a memtable is full.
