# The Raft log and the cost of a write

## Problem

The inherited floor of a replicated single-row write is 50 µs of cluster CPU. All figures below are from a shared 32-core
virtual machine with other load, on which equal runs differed by up to 2x. Counts are more reliable than times.

## Own file against Pebble

A log inside Pebble costs one more memtable insert per entry and node, writes each payload to the write-ahead log and
to a table, and needs deletions. An insert with its compaction measured 2.2 to 5 µs per key. The own file was chosen on
that estimate; the other design was not built. Pebble's write-ahead log is off, so a payload reaches the disk twice: in
the log and in a flush. The price is an ordering rule: the engine must be flushed before a segment is removed and before
an ingestion, and an entry that changes a range's structure writes its commit index first.

One 2,000-byte synced write on ext4, three runs of 1,000:

| Method | Elapsed µs | CPU µs |
| --- | --- | --- |
| Append, `fdatasync` | 290–337 | 111–138 |
| **Overwrite zeros written 256 KiB ahead, `fdatasync`** | 129–166 | 41–62 |
| The same with `O_DSYNC` | 137–166 | 47–61 |
| The same with `O_DIRECT` | 126–173 | 46–60 |

Recycling segments would do as well, but only after the first 256 MiB. A node restarted after a 600 MB load, with 168 MB
of log, served after 0.47 s.

## Batching

`pgbench` single-row updates of one database, three storage nodes and one query node on four cores. The counts are per
update, summed over the storage nodes, in two runs each.

| Version | Write calls, 32 clients | Write calls, 128 clients | Context switches, 128 clients |
| --- | --- | --- | --- |
| Propose at once | 1.42, 1.14 | 0.59, 0.76 | 1.73, 1.69 |
| Commands wait for the running log write | 0.96, 0.95 | 0.55, 0.51 | 1.83, 1.44 |
| And the spare follower gets appends every 2 ms | 0.97, 1.17 | 0.60, 0.33 | 1.91, 1.30 |

CPU time could not separate these versions on that machine. `BenchmarkPropose`, three stores in one process, gives
CPU µs per write as the median and range of three alternating runs. The gains are within the noise, except perhaps for
one range at moderate load. Both changes stay because the counts above are mostly lower.

| Ranges, writes in flight | Propose at once | Wait for the log write | And spare appends |
| --- | --- | --- | --- |
| 1, 16 | 173 (126–177) | 160 (147–175) | 137 (88–158) |
| 1, 256 | 34 (18–38) | 33 (30–35) | 32 (19–35) |
| 256, 16 | 252 (222–291) | 266 (250–314) | 256 (153–290) |
| 256, 256 | 92 (84–93) | 73 (70–94) | 81 (67–88) |

So the floor is reached only by one saturated range. At 16 writes in flight, syncs, socket calls and wake-ups dominate.

## Pebble

On a follower at 14,000 updates/s, memtable inserts took 49% of the CPU time, flushes and compactions 16%, the log 12%,
and Raft itself under 5%. A benchmark of Pebble alone, with an update's three keys:

| Change | Result | Kept |
| --- | --- | --- |
| `L0CompactionThreshold` 2, 4, 8 | 419, 348, 159 MB rewritten for 2.5 million paced updates; 22.7, 20.1, 13.8 µs each | 8 |
| Memtable of 4, 8, 32, 64 MiB | 3.5, 5.2, 6.3–7.1, 8.8 µs of inserts, but no clear change of the total | 32 |
| Sorted batches of 8, 64, 1,000 updates | 6.8, 6.3, 5.8 µs of inserts | No |
| Huge pages for the memtables | About 5% | No |

The guess that TLB misses explained the inserts was wrong. With the higher threshold an idle node could keep deleted keys
in level 0 forever, so it compacts once it has been idle for 15 s and an eighth of its bytes may be garbage.

## What remains

With one busy range the floor is set by three nodes' inserts. With many ranges every write is its own entry, and etcd Raft
v3.7's pointer fields cost about 150 allocations per entry over three replicas. Followers could also buffer 16 MiB and give
Pebble one sorted batch, which bypasses the memtable; that needs a second apply thread, and was not tried.
