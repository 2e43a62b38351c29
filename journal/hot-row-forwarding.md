# One hot row through many query nodes

## The problem

One row took 20,052 updates/s through two query nodes, and 331/s through 40 (inherited). Each node batched its own statements
([hot-row-batching.md](hot-row-batching.md)), and each batch held the row's lock for a round trip of 3 ms. Forty of those exceed a
batch's lock timeout of 100 ms. Its statements then ran alone, one per round trip, which made the queue longer still.

## Options

| Option | Covers | Outcome |
| --- | --- | --- |
| A longer timeout | Everything | 2,832 upserts/s (inherited). The lock still passes 40 times per round. |
| Execute at the leader: a patch skips the node's queue, and waits in storage if the row is locked | Assignments and additions | Chosen where it applies. It holds no lock across the network. |
| Extend patches to upserts and checks | No trigger, no unique key, only the checks that storage can evaluate | Not built. It would send the same request as a patch, so the patch's figures bound it, and the row would still need the next option. |
| Forward statements to one query node | Everything that a batch can run | Chosen for all but patches. |

Forty query nodes 3 ms from storage, on one 32-core machine, with a ramp to 20,000/s in 2 s and 4 s at that rate; three alternating
runs. Each database is split off and moved during its run. [The earlier runs](past-benchmarks.md#one-hot-row-after-forwarding) have the command.

| Plain `UPDATE` | Served | p50, ms | p99, ms | CPU per update, µs |
| --- | --- | --- | --- | --- |
| Before (`e58780c`) | 390, 392, 374/s | Timeouts | | 4,026 to 4,581 |
| Forwarded | All | 13.8, 14.0, 13.6 | 41, 23, 43 | 470, 492, 476 |
| Patch at the leader | All | 9.4, 10.6, 9.3 | 14, 19, 15 | 493, 515, 485 |

The CPU time includes about 150 µs that the 46 nodes use without this load. A patch saves the round trip of the lock for about 4%
more CPU. Forwarding alone took upserts, checks and triggers from under 410/s to all served, with a p50 of 13 to 17 ms. Their p99
was between 19 and 64 ms, and 1,278 ms in one run of twelve. That matches the lease of a lock that nobody released, but its cause
is not known.

Overload, in one run with 40 `pgbench` processes on a table with a `CHECK`: 20,000/s for 18 s, and 140,000/s more for 5 s in the
middle. The row took 85,000 to 87,000/s while overloaded. In the first full second after that, the p99 was 15 ms again, and all
604,681 acknowledged updates were stored.

With forwarding, a batch still holds the lock for one round trip, but nobody else queues for it, and the statements that arrive
meanwhile join that batch.

## Exactly once

Forwarding adds a failure: the owner can die with the statements of healthy nodes.

| Option | Outcome |
| --- | --- |
| Report `40003` | Not built. One node's failure would reach every client of the row. |
| The owner announces the commit ID and waits for an acknowledgment | Not built. It doubles the time that the lock is held, and a paused sender stalls the batch. |
| Storage records an outcome for each statement, with its result; the sender fences it after a failure | Chosen. It costs one small history record per statement, as an unbatched commit does. |

With five query nodes on loopback and 2,000 updates/s through the four that were not the owner, one run each: pausing the owner for
3 s gave 12,041 acknowledged and 12,041 stored updates, and killing it gave 12,102 and 12,102. No client saw an error, and the
longest statement took 1.3 s, the lease of the owner's lock. The simulation races fences with commits; removing either side's
check fails it.

## Nothing may make waiting statements run alone

Each of these sent a whole queue to the path of one commit per round trip, and was removed:

| Cause | Now |
| --- | --- |
| The batch's lock timeout | A batch takes the lock before it takes its statements, which can be canceled until then. |
| A failed `CHECK`, as when a product sells out | The error is the statement's outcome once the batch has committed. |
| A unique violation found at the commit | Only the violating statement leaves. |
| A schema change | The statements are planned again and queue again. |
| `lock_timeout`, or an advisory lock used earlier in the session | The timeout applies to the queue; only a lock that is still held excludes a session. |
| A round trip per statement for `nextval` or a unique index | A batch allocates values for all, and keeps the results of point reads. |

Two first versions were wrong. A time limit of 10 ms per batch made batches smaller just when the node was busy, so it now grows
with their length. A canceled sender first fenced its statement at once, which would make every batch fail and run again under
mass timeouts; it now asks the owner to withdraw the statement first.

## The first second

A node used to list the query nodes only once a row was contended, and ran its own batches until the list arrived. It now asks at its first update.
The p99 of the first second of upserts fell from 224, 120 and 124 ms to 55, 75 and 86, in alternating runs that also differed in
[held requests](handovers.md), which act only later. The rest is probably each node's first statement, which queues for the lock before its node knows that the row is hot.

## On separate machines

On 120 VMs, all three forwarded kinds took 20,000/s, and then stalled for one to three seconds, 10 to 14 s into their traffic. Patches did not. Query
nodes there had about 4 GB resident, and an owner allocates about 6 KB per statement.

With 0.8 GB of linked objects added to each query node's heap on a busy machine, 12,000 upserts/s fell behind at about the time of the owner's first
collection, whose mark phase took 2.1 s. The guess was that Go starts too late after a quiet period, and then stalls allocations in mark assists. That
was wrong: assists took only 0.26 s, and a trigger from the current allocation rate started at the same heap size and changed nothing. It was not
committed. The cause was [page faults](heap-headroom.md).

The owner now reuses the session and the goroutine of a forwarded statement. Sessions were three quarters of its handler's allocations, and stack growth a fifth of its
CPU time on VMs. On one quiet machine with 8 query nodes, the capacity stayed at 53,000 to 58,000 upserts/s, and all nodes' CPU time per upsert fell from 99, 102 and 108 µs to 92, 100 and 94.
