# The uploader's throughput rises with its backlog

## Problem

A bulk setup at 83917fea stopped because one node's uploader did. [Its backpressure](backup-backlog-limit.md) was half of the cause. The other half was in the uploader:

1. An urgent job closed its batch at about 16 databases, and an object costs eight requests to the store in series.
2. The exports stopped while an object was uploaded, and the next object waited until all but 64 of the records were written.
3. Each read of a change log queued for a scheduler slot, in one share among thousands, and then for Go's run queue twice. It waited 32 to 58 s (inherited).
4. Each record of an upload queued for its database's latch, which a large write holds while it queues for a slot.
5. A token bucket with a burst of 2 paced the exports. A late goroutine lost its tokens, so a saturated node got one export per worker and turn of the run queue.
6. Eight workers uploaded tombstones, each with about 20 requests in series: 2 per second at 200 ms.

## Decision

- The exports fill a queue of 32 MiB, and an object takes all of it. The manifest and the records of earlier objects proceed beside the next.
- A round gives each export a due time. One that is late neither sleeps nor yields, so a worker catches up in one turn.
- The uploader evaluates its reads on its own goroutines, outside the slots. They are a fixed fraction of the admitted writes' work, which is what reserves the processors for them.
- `AdvanceBackup` takes no latch. It depends only on state under the tenant's mutex, and repeats if the header has changed. `UpdateExtents` relied on the latch against it, and now compares a counter.
- 256 tombstones are in flight. They share manifest segments and the exchange of disk versions.
- The metric of the restorable time comes from the job queue. It reads storage only for deletions, urgent jobs and those that a search has found, whose database the store may lack entirely.

| Rejected | Why |
| --- | --- |
| One read and one cursor record per range | The log is ordered by database, so a range's read is still a seek for each. A restore finds its extents in the database's own index, which is one key per upload either way. It would save request overhead, and need a new format with cursors across splits and merges. |
| A reserved share of the slots | The inherited prototype of it left a lag of 73 s. A slot is held while its goroutine waits in the run queue, so a share bounds the turns, and not the work per turn. |
| One object for many tombstones | A restore and a recovery look up a tombstone by its key. That is a new format, and concurrency was enough. |

## Measurements

One storage node on one core creates small databases from 5,000 sessions for 60 s, with a store that answers after 200 ms. *Saturated* has 7,000 sessions for 75 s, and two busy loops on that core.
The machine was busy, so the rates of loading are not comparable with the inherited ones.

| One run each | Worst lag, s | Objects in the second half | Pending 30 s after the load |
| --- | --- | --- | --- |
| 83917fea (inherited) | 57, rising | | 4,900 |
| Batches stay open | 19.4 | 7 | 209, all falling at 2 per second |
| Also the backlog limit | 14.7 | 8 | 0 |
| Also this decision | 8.7 | 5 | 0 |
| Saturated, 83917fea (inherited) | 72, rising | | 7,800 |
| Saturated, with the backlog limit | 68.8, rising | 1 | 0 |
| Saturated, also this decision | 12.3 | 7 | 0 |

The changes of this decision were measured only together.

With 160 loaders on one saturated core, 60 ms per PUT, and 6% of 2,500 databases at log-normal sizes, the worst lag was 7.9 s. A like setup of 3,000 databases was then restored into an empty cluster:
all 1,561,992 rows had the same count and hash sum per table.

A part of that lag was only reported. After an upload, the pending time fell back to the last uploaded change, up to a round before the first remaining one. It now comes from the backlog's parts, which end at each read.
The setup of 3,000 had that change, and at most 3.2 s. Both were sampled every 4 s, which is the period of the rounds, so the samples may miss the peak.

20,000 inserts/s into one database beside 1,000 operations/s of neighbors, with three replicas and 60 ms per PUT, in three alternating runs of 40 s on 32 quiet cores:

| | p99 of each 10 s after the first, ms | p99 of the worst second in the first 10 s, ms |
| --- | --- | --- |
| d740829d, with the forecast | 9.7 to 14.7 | 27, 367, 344 |
| With the limit and this decision, and the other changes up to then | 8.4 to 22.5 | 32, 30, 36 |

That run did not reproduce the inherited p99 of 1 s, probably because its rows are smaller: it uploaded about 2 MB/s. The later commit was worse from 10 to 20 s in all three runs, at 15 to 23 ms against 10 to 15. The cause was not examined.

## Open

backup/bulk_updates_exceed_backup_lag lost 13 s of four of its eight bulk writers, in one run on four cores that other tests also used. The forecast used to hold those writers. The cause was not examined.
An export of a staged commit still resolves its intents through the latch and a slot, which is the first suspect.

## Wrong guesses

- Keeping a batch open while jobs were queued cured the collapse, but made a required upload wait for a whole round. With the overlap, an urgent job can close its batch at once again.
- The first waiter for the backlog limit blocked on a channel. On a query node with the event loop, that delays the other sessions of its worker. The tests on loopback did not show it, because the loop is off there.
