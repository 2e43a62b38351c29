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
