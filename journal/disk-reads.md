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

## What still waits

A request can wait for a block that another database's request is loading, such as the index of a table that they share. Opening a table's file is not observed.
A database's first miss in a request that the Raft loop has woken blocks that loop.
