# One large range per large database

## Problem

A database above 256 MiB split in its first idle minute, in key order, so that a row, its index entries and its parents were in different ranges.
Every insert then took a two-phase commit, for good: 1,890 of 20,000 offered inserts/s (inherited).

All figures below are from `workload volume`, with the generator, one query node and three storage nodes on the same four cores of a busy machine,
`--node-cpus 2 --node-memory 1GiB`, and no network delay. Four cores saturate at about 11,500 inserts/s, so nothing was measured at 20,000/s. The largest database had about 1 GB.

## Options

A closed loop of 64 clients inserted into a database of 40 MiB for 6 s, three times alternately.

| Design | CPU per insert, µs | Inserts/s |
| --- | --- | --- |
| Four ranges, a two-phase commit per insert (an earlier series) | 803, 867, 867 | 3,278, 3,227, 3,221 |
| Four ranges, [group commits](split-group-commit.md) | 503, 400, 460 | 4,112, 4,677, 4,439 |
| One commit in the home log, which four other ranges apply (prototype) | 212, 200, 208 | 11,728, 11,232, 11,560 |
| **One range** | 222, 198, 207 | 9,299, 11,422, 11,508 |

**What the prototype was.** Commit 9c46ea20, removed by 469eacd4. Home validated as usual, and proposed only the change log, the outcome and the usage. Every 5 ms, it then proposed the rows,
divided by index, to four other ranges that the same node led. Those ranges did not own the keys, which works only while every node has every range. It had no network hop to another leader,
no remote check of unique or foreign keys, no wait of readers for the applied version, and no replay after a change of leader. In one of its three runs, the final count lacked 73 rows, which is about 6 ms of inserts.

So it gives a lower bound on that design's cost, and the bound equals the cost of one range. We had expected it to be higher, and the message of 469eacd4, written before the measurement, wrongly says so.
The rows only move from one log entry to another, because the change log already repeats them. A first series was void, because `dev` does not pass `BALTRADB_*` variables to its nodes.

One range wins because it needs none of the missing parts, each of which adds a round trip or a failure mode. Both designs order all commits on one leader.
The home log would spread a database's bytes and compactions over nodes, which matters only when one database outgrows a node.

## Decision

An isolated database stays in one range up to `--max-isolated-range-bytes`, 128 GiB. An explicit `--max-range-bytes` is that flag's default, so the tests of splits still split.

Parts merge again, and load no longer delays that. The right side of a merge moves, so pairwise merges would copy a byte up to once per part. Beyond 256 MiB only the home range absorbs, so each part moves once.
A database of 416 MiB that the previous commit had split served 2,571 and 2,500 inserts/s to 128 clients. After a restart with this change and `--merge-delay 20s`, successive 10 s
had 3,004, 5,432, 11,345, 11,401 and 11,632, without an error.

A database of 625 MiB then took 5,000 inserts/s in an open loop for 4 minutes, grew to 929 MiB, and stayed in one range. All inserts were served and counted.
The p99 per 10 s was between 14 and 283 ms, with a median of 46 ms, so the target of 30 ms is not shown.

## Snapshots

A follower of a database of 525 to 575 MiB was replaced by an empty node, beside 1,000 operations/s of 30 neighbors. With its history, the range had 740 to 810 MiB of tables.

| Snapshot | Seconds | Tables, MiB/s | Receiver's CPU, s | Neighbors' p99 in those 10 s, ms |
| --- | --- | --- | --- | --- |
| Keys, one message in flight, 64 MiB/s (before) | 40.0 | 19 | 12.6 | 8 |
| Keys, compressed, 16 in flight, 256 MiB/s | 11.0, 11.7, 11.0 | 68 to 74 | 10.5, 12.0, 11.7 | 19, 23, 19 |
| **Table files** | 7.9, 5.0, 4.7 | 104 to 173 | 5.5, 3.9, 3.8 | 31, 38, 31 |

The neighbors' figures include the failover, and all nodes share the cores and the disk. A faster copy delays them more, for less time. The targets of 200 MB/s and of twice the quiet p99 are not shown.
The receiver's peak memory was 155 to 177 MB with table files.
Under 5,000 inserts/s into the copied database, the new replica was a voter after 7.8 s with table files, and after 20.1 s with keys (one run each). Both saturated the four cores, and 3,075 and 233 inserts got `53000`.
The receiver of table files wrote 2,620 MiB for 833 MiB of tables within 30 s, against 986 MiB with keys, probably by compacting the layers. A pace that follows the nodes' load was not built.

- The old pace counted keys with their full prefixes, which were three times the tables' bytes.
- Encoding tables takes about 1 µs per key, so no stream of keys reaches the target on one core. A file without sequence numbers can be ingested as it is. That held for 65% of the bytes
  of an engine that had taken the writes, and 94% of one that had been rebuilt. The share should grow with the lowest level.
- The other tables are rewritten one by one, with their deletions, so no merge is needed. They overlap, so the receiver ingests them in layers, under a record that makes a restart delete them.
  A replica that has keys cannot risk that, and still gets a stream of keys.
- The first version took 14.3 s. It prepared each table only when the stream reached it, and checked every received file for each chunk.
- Ingested tables stay above any table that spans their gap: 290 MB of history landed in level 0. For a range above 1 GiB, the receiver first splits the tables at the start of its rows. History expires, so it is left there.
- The sender keeps the point from which a snapshot resumes, so the receiver stores only tables. A change of leader starts again. Copying pieces at different log indexes would avoid that, but
  the replica would be invalid until it had replayed the log past the last piece, which is a new durable state.

## What else assumed a small range

| Subject | Result |
| --- | --- |
| Log truncation | A follower that was down for 160 to 256 MiB of log needed a snapshot. The log now stays while it is smaller than the range and 8 GiB. For a snapshot, it may grow to the range's size. |
| Adding a replica | It ended at the first failed renewal, or after an hour. For a large range it now outlasts 2 minutes of failures, has a timeout by size, and yields to a handover. |
| Disk space | A target needed four times the range's size. It now needs twice the sum of its incoming replicas. |
| `range check` | Its timeout of 30 s now grows by 1 s per 20 MiB. |
| Isolation | It read every row to choose a key, and now reads none. |
| Moves | A cool database returned to its slot's group, and a hot one moved for load. A large one now moves only for a repair or for bytes. |
| Scrubbing, history, size statistics | They work by table, by epoch and by increments, so the range's size does not matter (from the code). |
| Deletion, exports | They work in bounded requests, in one sequence per database, as they did across ranges (from the code). A base image is still dropped if it outlasts its version, which a very large database may always do. |

## Disks below 1 TB

An independent test on loop devices found two defects of the fixed limit.

- **No repair.** A compressible database of 513 MiB used 142 MiB of each 1 GiB disk. After a node's death, an empty node refused its replica for good, because twice its size was not free. 808e25a9 had split it, and repaired it.
  The default limit is now an eighth of the disk, which is 128 GiB of 1 TiB, and a busy range stays within a quarter. That also bounds what merges move onto the home range's nodes, and the second copy of a follower that needs a snapshot.
  A smaller factor in the offer would have fixed only the first of these three. A follower still does not check its free space before a snapshot.
- **A second copy on the leader.** Nearly all tables of a bulk load have sequence numbers, and the leader kept every rewritten table until the snapshot's end. During a drain of a follower of 480 MiB, the leader's disk use rose from 712 to 1,175
  of 1,400 MiB, and it refused small writes. It now removes the tables before the receiver's last resume point, and the peak was 807 MiB (one run each).

## Placement by bytes

Heartbeats carry each node's bytes and its group's mean. A cool large range moves if the target then stays 10% below the source. Packed ranges still balance by count,
so no move for one goal undoes a move for the other. In the planner's model, 40 databases of 0.5 to 16 GiB on three nodes left the fullest of five at 1.67 times the mean, and now below 1.25.
This was not measured on processes.
