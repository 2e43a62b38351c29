# No request waits behind another's disk read

## Problem

A storage node evaluated small requests on their connection's goroutine, Pebble's reads included. So a connection had one disk read in flight, and all
tenants of that query node waited behind it. A cold database of 5.3 GB served 3,600 reads/s, and its neighbors' p50 rose from 0.7 to 20 ms. One seek over
2 million tombstones stalled them for 521 ms. Batches read their keys under the database's latch, one at a time and without filters (all inherited).

In the fleet, the leader of a database with UUID inserts spent 48% of its time in Pebble, with 350,000 block lookups/s at 11 sublevels (inherited).
Each insert must find that its primary key is absent, which asks every level.

## Options for leaving the connection

| Option | Verdict |
| --- | --- |
| Every request on a worker | 10 to 35% more storage CPU when warm (inherited) |
| Fail a read that would miss, and evaluate again on a worker | `DB.Get` takes no context, the error would pass through Pebble's shared table cache, and the first attempt is wasted. A seek over tombstones cannot be failed at all. Not built. |
| A watchdog that replaces a slow reader | A timer per request, or a tick far above a disk read's 75 µs. Not built. |
| **The request keeps its goroutine, and the connection gets a new one** | Chosen. Nothing is repeated, and Pebble sees no error. |

## Design

- **The miss.** A table is read with `preadv2(RWF_NOWAIT)`. A miss of the block cache that the page cache serves stays inline. Otherwise the read calls
  `blocking.NotifyObservers`, and then waits. A filesystem without that flag, such as overlayfs on some kernels, notifies at every block miss.
- **The observers** belong to the goroutine, because Pebble passes no context to its filesystem. The connection starts a successor, a scheduler slot is
  released, and the database is marked. The slot is taken again at the next `Pace`: right after the read, its holders could all be waiting for that very block.
  It goes first in the queue until it has used its 5 ms. At first it queued anew: among 160 loaders on one node of a fleet, each miss then cost a round, and statements timed out after 2 minutes.
- **A marked database** starts its requests on workers: while one of them is blocked, and four more after each miss. A read in a slot, such as an export, marks none. That covers the requests that would wait for
  the same block or for the database's mutex, and those that the Raft loop wakes. It has at most 64 workers, and a node at most 256 threads in reads.
  Blocks from 64 KiB count as unsent replies meanwhile, so 64 reads of huge rows do not overlap.
- **Tombstones.** Pebble's `SkipPoint` hook sees each key that an iterator passes. Every 2,048 keys, a request in a slot is paced. One without a slot
  notifies its observers, yields, and uses up its database's inline credit.
- **A commit's keys** are read before the latch, up to 1,024 of them: inline or on a worker, and a batch in a slot. Those of a marked database are read in up to 8 parts at once. Inserts into one gap take one seek. A batch that is its database's only request keeps the iterator under the latch, unless it reads the disk.
  A commit of up to 1,024 keys is also in the map of pending keys. With a search in each large proposal, that was 12% of the CPU time of batches.
- **The absence filter** is a sorted list of Bloom filters over about 2,048 keys each, with 21 bits per key at first. Each absent key that the engine had to answer earns
  20 µs of scanning, which builds a segment there, or rebuilds one that has become too full. So the fills cost about as much as the misses did, and
  a table of 5 million rows is covered after about 100,000 inserts, by calculation. It shares half of the scan cache's memory, and ends with its leadership.
  Unlike skipping the read for `gen_random_uuid()`, which [was rejected](parallel-inserts.md), it is exact, and also serves keys that clients generate.

## Measurements

**Cold.** One replica with 1 GiB, a database of 2.1 million rows (`workload volume --databases 50 --viral-mib 700 --rate 400`), and its tables evicted from the page cache every 0.5 s.
Nodes and clients shared four cores of a busy machine, which the new commit saturates. pgbench sent the reads of a random row (64 clients) and the inserts of 50 rows (32 clients).
These are three alternating runs of 8 s. `3b023713` also has other changes; this one alone gave 11,922, 9,255 and 46,700 in one run, against 1,770, 3,496 and 2,600.

| | 83917fea | `3b023713` | Neighbors' p99 before; after, ms |
| --- | --- | --- | --- |
| Reads/s | 2,862; 6,284; 5,061 | 12,277; 17,751; 11,811 | 14, 21, 15; 25, 12, 27 |
| Inserts/s | 4,692; 5,958; 5,054 | 9,710; 11,910; 8,802 | 97, 55, 63; 25, 22, 31 |
| Rows/s in batches | 3,200; 5,000; 3,300 | 48,600; 66,500; 45,800 | 10, 7, 10; 12, 17, 31 |

The targets of 20,000, 20,000 and 80,000 were not reached on those cores, and were not measured on more.

**Warm.** Three replicas and four query nodes on 32 idle cores, a new table, and three alternating runs. The new commit is 83917fea with the first version of this change, whose filter had a mutex.

| UUID inserts | 83917fea | With this change |
| --- | --- | --- |
| Closed loop, per second | 33,200; 35,700; 34,000 | 37,800; 35,000; 36,900 |
| CPU of all seven nodes per operation at 20,000/s, µs | 447, 450, 447 | 444, 442, 432 |
| p99 at 20,000/s in 12 intervals of 10 s, ms | 8 to 18 | **9 to 36** |

The cause of the longer tail was not found. The filter has since lost its mutex, and exports no longer mark a database; the run was not repeated. In profiles of one replica at 15,000/s,
finding keys absent fell from 11% of the leader's CPU time to 5%, of which the engine's part is 1.4%. Compactions (23%) and memtable inserts (16%) are now the largest parts.
One of two such runs, on the busy machine, fell 4 s behind for an unknown reason.

## Not built, and wrong guesses

- **One request for a small cold database.** Pebble does not expose a span's offsets, so the filesystem would have to read around the first miss. At 75 µs per read and 1.2 GB/s, 1 MB costs as much as
  11 of a first query's 15 reads. It could pay on a disk of 1 ms, which was not available.
- **Point lookups for the rows of an index scan,** once its keys change direction often. It never triggered in a deletion of 400,000 rows, whose batches had one timestamp each. The seeks were only a third of storage's CPU time there,
  and storage used 0.75 cores. That deletion still takes 11 to 18 s, and its lock on the whole primary index holds back inserts for most of that.
- The stall on tombstones did not appear at 83917fea after deleting 1.4 million integer keys and a `VACUUM`, so only a unit test covers that part.
- Two-phase commits still read their keys under the latch, with one iterator. That was 12 to 15% of the CPU time of two saturated nodes in a fleet's setup.

## What still waits

A request can wait for a block that another database's request is loading, such as the index of a table that they share. Opening a table's file is not observed.
A database's first miss in a request that the Raft loop has woken blocks that loop.
