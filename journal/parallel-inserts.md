# One database's inserts on all of its leader's cores

## Problem

Inserts with a UUID key, two foreign keys and three secondary indexes stopped at 12,000 to 15,000/s, with the leader at 0.9 of its 4
cores. One goroutine at a time evaluates a database's writes, under its latch. A profile showed 86% of that time in engine reads: one
for the primary key, one per index entry, and cache lookups for the parents.

## Changes, and each one's gain

Inserts served per second, of 60,000 offered through 8 query nodes with a round trip of 1 ms. The five commits ran in turn, three
times, on a 32-core machine whose load average was 29 to 49, so only large differences count.

| Commit | Runs |
| --- | --- |
| Before | 11,589, 15,081, 13,392 |
| "Do not read the index entries of a new row" | 21,354, 26,224, 14,869 |
| "Let any arriving write take the next turn at a database's latch" | 27,897, 27,946, 24,312 |
| "Read a queued commit's inserted keys before it gets the latch" | 32,866, 25,434, 28,648 |
| "Keep absent keys out of the row cache" | 30,893, 26,846, 35,633 |

The gains of the last two are within the noise of these runs. In profiles, the last took the latch from 15 to 11 µs per insert, and the
Raft loop from 23 to 17 µs. Its cost is that a repeated read of an absent key goes to the engine. On an idle machine all four together
took the fleet shape from 13,257–15,605/s to all of 40,000/s; see docs/benchmarks.md.

**Why the skipped reads are safe.** SQL marks a key only if it is absent whenever the transaction's reads and its other conditions hold. A
one-phase commit verifies all of those under the latch before it proposes, and still looks for proposals and intents on the key. The mark
counts only if it is the transaction's first write of the key, so a row that is deleted and inserted again is read. A two-phase commit
ignores the mark, because it prepares before it validates. Builds with invariants read the key anyway, and assert that it is absent.

## Wrong guesses

- **The latch was saturated.** It was busy for a third of the time. After 16 writes its holder yielded without releasing it, so a busy node
  evaluated 16 writes per round of its run queue.
- **Huge pages would speed up the memtable.** With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, a follower's memtable took no less time.

## Roofline

| Stage | Per insert, µs | Runs on | Limit |
| --- | --- | --- | --- |
| The Raft loop; 11 µs of it are five memtable inserts, which miss the processor's cache | 17 | One goroutine per node | 59,000/s |
| The latch | 11 | One goroutine per database | 90,000/s |
| Everything on the leader | 55 | 4 cores | 73,000/s |

These are from a profile at 35,500/s on the loaded machine. At 40,000/s the Raft loop is therefore about two thirds busy, and it also starts
the log writes and handles the followers' replies. That is the likely reason why the p99 there is 74 to 98 ms and misses its target of 30 ms.

## Writing outside the Raft loop

From 8 KiB of committed commands on, another goroutine writes them to the engine, and the replica's applied index advances afterwards. The loop meanwhile
replicates, and answers the previous batch. Pebble publishes batches in order, so a neighbor's commit still waits for one such write. Cutting an entry into
pieces would shorten that wait, but a reader could then see a record without its history; it was not built.

| 40,000 inserts/s in the fleet shape, three alternating runs | p50, ms | p99, ms |
| --- | --- | --- |
| In the loop | 117, 17, 20 | 342, 71, 70 |
| Outside it | 13, 17, 15 | 72, 65, 65 |

The guess above was only partly right. In the last three seconds of a run, the p99 was 22 to 33 ms, and once 71. The rest is the backlog after
[the split and the move](handovers.md), which drains slowly so near the capacity. Both rows had huge pages, which were [later removed](first-query.md).

At `2334df2`, with the continuous backup, the backlog grew throughout six runs, at a rate that gives a capacity of about 34,000/s. In the leader's profile
on a busy machine, evaluation under the latch was 17%, flushes and compactions 12%, memtable inserts 14%, checking that keys are absent 13%, and the scan for the backup's base
image 13%. The base image has been postponed since. Without the backup, `24e4a65` had a p50 of 49 ms in one run, so the backup is not the only cause.

## The serial stages at 40,000/s

The capacity was just below 40,000/s, so the backup's change log, a sixth key and a third more bytes per insert, sufficed to turn a p99 of 70 ms into
timeouts. The commits were not bisected. Profiles, an execution trace and timers on a leader with eight cores, on 3 + 10 VMs, found these in turn.
The figures are from single runs, and VMs differ by tens of percent.

| Finding | Change | On VMs |
| --- | --- | --- |
| The latch was 78% busy, a third of that in reads that had been made before it. An insert of any key in the same one of 8,192 stripes discarded such a read, so a longer queue made each commit slower. | Stripes keep fingerprints of their last eight keys | With the next row, `loadRecords` fell from 0.41 to 0.16 cores |
| Referenced keys were looked up under the latch, and `DB.Get` skips the last level's Bloom filters | Both kinds of key are read before it, absent ones with an iterator | 14.3 → 9.5 µs per absent key, in a microbenchmark |
| Raft withholds committed entries until the previous ones are acknowledged, so a backlog's engine write and its replies alternated | The next entries are taken before the replies | 26 s at up to 40,000/s: 4% timeouts → none, p99 175 ms |
| Ten connections enqueued under the mutex that the latch holder and the Raft loop share | The queue has its own | About 33,000 → 41,000/s |
| Those two still blocked on it 10,000 times a second | They spin for up to 20 µs (30 in the experiment) | 400 times; about 41,000 → 45,000/s |
| The inserts that found the latch free read their keys under it | With over 32 requests in progress, none does | Not measured alone |

On one quiet machine, with four processors per node, each change is worth at most a tenth. These are three runs of `e07f6c7` with the yield below, each row with one change
disabled. They had 8 query nodes 3 ms from storage on 16 cores, and 100,000 inserts/s were offered for 5 s through 2,000 connections.

| Disabled | Served per second |
| --- | --- |
| Nothing | 37,402, 41,364, 39,514 |
| The fingerprints | 36,443, 35,952, 35,410 |
| Referenced keys and the last level's filters | 38,048, 38,607, 37,051 |
| The queue's mutex, and spinning | 37,647, 33,957, 34,475 |
| Early reads at a free latch | 39,378, 35,922, 34,961 |
| The yield | 40,091, 39,293, 38,851 |
| The yield, and taking the next entries early | 42,023, 39,852, 38,568 |
| The backup | 41,050, 44,311, 43,023 |

The backup still costs 8% of the capacity, and 10% more CPU time.

| Tried without a gain | Why it seemed useful |
| --- | --- |
| A yield after starting the engine write | The gap between two writes tracked the time of the replies, as if the writer waited on the loop's processor |
| Sorting a batch by key | It saved 14% in a microbenchmark |
| 256 writes per turn at the latch, in place of 16 | Each turn ends with a wake-up |
| No limit on a database's bytes in flight | 1 MiB is about 1,100 inserts. The queue only moved into the log. |

What remains on such a leader at 40,000/s, in cores: reading absent keys 1.0, flushes and compactions 0.7, the latch 0.7, memtable inserts 0.5 and the Raft loop 0.4.
The engine write takes 14 µs per insert and is busy for about 55% of the time, so its roofline is 70,000/s. The read of an absent key grew from 22 to over 50 µs within a minute.

Skipping that read for a key from `gen_random_uuid()` gained about a tenth in an experiment. It was not built: a client can see the key before the commit, through
`RETURNING` or a notice, and insert it from another session.

## A split by size

Runs of a few seconds had hidden a larger problem. An insert stores about 270 bytes, so the database reaches 256 MiB after 25 s at 40,000/s. It then split, and
every insert became a two-phase commit, of at least six requests and four log entries. With `--max-range-bytes=8MiB` and 12,000 inserts/s on a busy machine, most timed out from the split on.

- **Overload made those commits slower.** Each key was compared with the intents of all commits in progress, which was 36% of the leader's CPU time, and each step
  searched all registrations. Each commit now has a Bloom filter of 256 bits, which brought that to 7%, and registrations are in a map. In one run each, 37,000 and 58,000 of 120,000 inserts were served.
- **A whole database with 1,000 commits/s now splits at 16 times the size,** or once it has been below that rate for `--merge-delay`. A larger size for every database
  would make all repairs and moves slower. At 4 GiB, a snapshot takes about a minute.

A database that is already split when it goes viral still commits in two phases, and does not reach the target.
