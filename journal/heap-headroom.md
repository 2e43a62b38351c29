# Heap headroom

## Problem

On VMs, a hot row at 20,000 upserts/s stalled for one to three seconds, once, about ten seconds into its traffic.
[The first guess](hot-row-forwarding.md#on-separate-machines) was the garbage collection of a large heap. That was wrong: on 3 + 10 new VMs
with 23 databases, 10% of the upserts timed out too. The owner's live heap was 37 MB, and its collections marked for 44 ms.

The slow seconds came *before* the first collection. A ballast of 1 GiB made the node allocate that much from pages that it had never touched. On those
VMs, the first write to a page of 4 KiB took 12 to 24 µs, so a gigabyte costs about 5 s. The owner's profile was led by the functions that write
first: `memmove`, `stackpoolalloc`, `heapSetTypeSmallHeader` and `memclrNoHeapPointers`. On a leader that took inserts, `memmove` and
`memclrNoHeapPointers` were 25% of all samples.

## Options

| Option | Outcome |
| --- | --- |
| Huge pages | 3.7 µs per 4 KiB there. They were [removed earlier](first-query.md), because one fault took up to 26 ms. |
| Touch the headroom at the start | Not built. An idle node would hold a gigabyte, which Go's scavenger returns anyway. |
| A small, fixed headroom | With `GOGC=400` and no ballast, no upsert timed out, and the p99 was 55 ms in one run. A busy node then collects several times a second, which [neighbors notice](isolation.md). |
| Start at 128 MiB, and add up to 32 MiB per collection while they are less than 10 s apart | Chosen. A node under lasting load still reaches 1 GiB, and no cycle touches much that the previous one has not. |

With that and [reused sessions](hot-row-forwarding.md#on-separate-machines), no later run on VMs had a timeout at 20,000/s without a fault. One had a stall of 0.8 s,
1.6 s after the database's move, which no log explains. The case of 1.2 million databases was not repeated.

## Rare collections on query nodes

**Problem.** With 900 active databases, a query node's live heap was 220 MB in 1.5 million objects, mostly plans, their instances and catalogs. At 6,000 operations/s it allocated 17 MB/s, and marked for 0.35 to 0.63 s
every 20 s. That is 2% of the time, so collections set the p99. No allocation site had more than 9% of the bytes.

| Option | Outcome |
| --- | --- |
| Fewer allocations and pointers | Not built, except for [stacks](idle-connections.md): halving both would take changes at dozens of sites. |
| A higher limit with the same steps | Not built: 32 MiB per collection needs 60 collections to reach 2 GiB. |
| A fixed headroom | Not built: a burst would touch all of it at once, as above. |
| **Raise the goal by 64 MiB every 2 s while the heap is near it** | Chosen. A node that allocates less than 32 MiB/s does not collect before its target interval, and a faster one touches new pages at only that rate. |

A query node aims at two minutes, after which Go collects anyway, with at most 3/8 of `--memory` and 4 GiB. A storage node keeps its 10 s and 1 GiB.

`baltradb testbed` with one query node and three storage nodes, 900 active databases and 6,000 operations/s for 22 s. All processes shared four cores of a busy machine. Three alternating runs, each with about 220 first queries:

| Version | Collections in 20 s | Query node's CPU, µs | App mix p99, ms | First query p99, ms |
| --- | --- | --- | --- | --- |
| `8a6024bd` | 2, 2, 2 | 130, 133, 129 | 48, 41, 41 | 28, 36, 28 |
| With pooled coroutines | 2, 1, 2 | 133, 128, 125 | 57, 40, 35 | 31, 33, 22 |
| Also with this headroom, and the unrelated commits up to `122bed42` | 1, 1, 1 | 125, 127, 124 | 36, 33, 34 | 23, 18, 18 |

In one run of 45 s, the last collection was in its first seconds, while the statements were being planned. The cost is resident memory, and a page fault for each 4 KiB of the first cycle.

**Wrong guess:** that Go starts a collection at most half of the live size before its goal. On one processor it started earlier, so the controller now assumes Go's lower bound of 70%.

A short `workload real` did not confirm the gain. It had one query node, 1,000 databases and 5,000 operations/s for 8 s, so its heap was small and still growing.

| Query node | CPU of all nodes, µs | First query p99, ms |
| --- | --- | --- |
| With a storage node's headroom | 228, 226 | 26, 31 |
| With its own | 235, 220, 223 | 42, 34, 29 |
| The same without [huge pages](huge-pages.md) | 214, 227 | 40, 26 |

A page fault took 2.2 µs on that machine. No run was long enough to reach the second cycle of two minutes.
