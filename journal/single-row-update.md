# The cost of a single-row update

## Problem

An autocommit `UPDATE` by key cost as much CPU time as in PostgreSQL with two standbys; the target is a third, and the
inherited floor 50 µs. At 128 clients the first profile gave, of 280 µs: Pebble's inserts, flushes and compactions about 75,
the leader's read of the old row 22, and the query node 83. At low rates nothing was batched, and one update made 37 context
switches over four processes.

## Each change's gain

pgbench at scale 5; three storage nodes and one query node with two processors each, on four cores; two runs of 2 to 3 s after a
warm-up. The host was loaded, and the same binary varied by up to 2x, so the counts are more reliable than the times. A row also
contains the other changes on main up to that point.

| Version | CPU µs, 256 clients | 32 clients | 500 updates/s | Context switches at 500/s |
| --- | --- | --- | --- | --- |
| `1d6edb6` | 278, 240 | 458, 391 | 2,735, 2,341 | 37, 37 |
| Undo differences inside the record | 187, 171 | 294, 267 | 2,037, 1,812 | 40, 39 |
| And io_uring, the loop on the reader, later spare appends | 188, 182 | 281, 308 | 1,516, 1,915 | 21, 19 |
| And patches, deferred applies, one usage record per entry | 128, 129 | 211, 201 | 1,711, 1,483 | 18, 18 |

The first is described in [multi-version-storage.md](multi-version-storage.md), and the second in [raft-log.md](raft-log.md). The
second gains nothing at saturation, where an entry holds dozens of commits. In the last row the patch is nearly the whole gain:
deferred applies and the usage record together changed 113 and 132 µs to 120 and 139 at 256 clients, and 276 and 217 to 226 and
196 at 32, which is within the noise.

## One request instead of two

| Option | Finding |
| --- | --- |
| Commit optimistically from a row cache on the query node | Not built. It misses on any table larger than the cache, and on any row that another query node has written. |
| Send expressions to storage | Not built. Storage would have to know SQL's types and errors. |
| **Send a patch: replace a numbered field, or add to an integer field within a bit count** | Covers counters, flags and `updated_at = now()`. Storage already knows the framing of fields for filters. |

Storage never reports an error of a patch. For an absent row, a NULL, an overflow or a lock it refuses, and the executor runs
the statement, so every SQL error has one source. The price is a third request in those cases.

Three things needed care:

- The patch must hold the row's lock from its read to its proposal. Otherwise `SELECT ... FOR UPDATE` can return the value that
  is being replaced, and its transaction fails later.
- A resent commit finds its outcome but not its result, so the query node reads the row at the commit version.
- Nothing may fail after the commit, so only plain columns can be returned, and they are written without a step of the meter.

A patch could also replace the batching of a hot row, but it writes one version of the key per statement, and a scan steps over
every version in the memtable. So only a statement that finds its row unclaimed on its query node is a patch.

## Small writes waited for a scheduler slot

After 16 queued writes, a database's latch continued in a slot, behind the slices of any runaway. I expected this to be the cause
of the viral tenant's tail. They now continue on a goroutine of their own, but at 12,000 writes/s beside a runaway that only
changed the p99 from 50 and 73 ms to 47 and 28 ms, the last on a memory filesystem. In a trace of that run the commits waited for
processors: the leader used 1.4 of its 2, and the six shared cores were 70% busy.

## What remains

Of 135 µs at 256 clients: socket calls 17%, nearly all for the client's connection; memtable inserts 14%; flushes and
compactions 12%; reading the old row from Pebble 9%; the log's writes 4%; the session and executor about 8%. Each commit still writes
an outcome key on three replicas. Storing it inside the row would save that, but a split between a commit and its resend could
move the row away from home.
