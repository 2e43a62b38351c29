# The cluster's CPU time: roofline, and the growth since `540daa6`

## Problem

At `9407d36` the app mix cost 27 to 33% more CPU time than at `540daa6`, in runs of 5 s. [Profiles of the query node](query-node-hot-path.md#what-containment-and-locks-added) explained only a part.

## Method

Three storage nodes and one query node share four reserved cores of a busy host, whose speed varies twofold within minutes. There are 64 clients, and the app mix has 200 databases.
Figures are per SQL statement; an operation of the app mix has about 1.12.

- **Two binaries** run as two clusters on the same cores, and `SIGSTOP` lets their clients take turns. `perf record -g` samples both, with the kernel.
- **One change** is a switch in shared memory, which a single cluster flips every 50 to 80 ms, in random order. That removes the differences between clusters, such as the time of a flush.

## Where the growth was

µs per app-mix statement, from 7 s of each binary. The later one is about `4666ac2`, so it has the first four changes [below](#changes).

| Node | Part | `540daa6` | `4666ac2` | Cause of the difference |
| --- | --- | --- | --- | --- |
| Storage | Flushes and compactions | 0 | 8.1 | The change log fills the memtable sooner. In 20 s of each, both were below 1.5. |
| | Go's monitor thread | 1.6 | 3.2 | The system calls of flushes and of the backup wake it. |
| | Backup | 0 | 2.2 | |
| | Memtable inserts | 6.1 | 7.6 | The change log's key |
| | Locks | 0.2 | 2.5 | The lock table |
| | Evaluation and encoding | 11.2 | 13.9 | Larger requests and more checks |
| | Allocation, page faults, collection | 6.8 | 7.5 | 35 allocations in place of 27 |
| | Pebble's reads, and the row cache | 16.8 | 15.3 | |
| | Raft | 11.7 | 12.4 | |
| | Log syncs | 15.4 | 15.1 | |
| | Sockets and frames | 16.5 | 15.7 | |
| | Go's scheduler | 19.8 | 20.8 | |
| Query | Meter, watchdog and gate | 0.4 | 3.6 | `gettid` for each run, and the CPU clock after a thread was descheduled |
| | Allocation, page faults, collection | 4.7 | 6.0 | One collection against none |
| | Session, executor, transaction client and their prefetches | 43.0 | 46.6 | More state per statement |
| | Encoding and calls | 11.4 | 12.7 | |
| | Planning | 3.4 | 3.1 | |
| | Sockets | 27.0 | 28.3 | |
| | Go's scheduler | 8.4 | 9.5 | |
| | **All samples** | **207** | **238** | |

So storage had three fifths of the growth, and containment a tenth. The largest part depends on whether a short run includes a flush. Three causes had been removed before this profile:

| Cause | Cost |
| --- | --- |
| Each listing of a local backup store allocated 8 MB. | 40% of storage's allocated bytes, with their page faults |
| The weak pointer and the channel of a plan's instances | 3.2 µs |
| The limit of 64 idle instances | New instances above 64 concurrent executions of one plan |

Round trips did not grow: a statement makes 1.01 requests, against 1.00.

## Changes

| Change | Gain by itself, in the cluster's CPU time |
| --- | --- |
| [Prefetching and fewer objects](cache-misses.md) | 3 to 4% for the prefetching |
| [A send window that a pong ends](send-windows.md#fast-networks) | Read 3%, with 9% more throughput; app mix 1% |
| The log grows through io_uring too | Update 1%, which is within the noise. `fdatasync` and `pwrite` leave the profile. |
| Table files are written 128 KiB at a time | Not measurable by switching. Storage's write calls per update fell from 0.40 to 0.23. |
| The watchdog probes for saturation only with a session per processor | Not timed. The probe was 1% of the query node with one client. |
| A statement's literals share one context, each of which had its own meter and scheduler | Planning 3,000 literals takes 3.8, 3.7 and 4.1 ms in place of 6.9, 5.3 and 5.6. |
| A cached plan drops the binder's spare registers | Not timed. With 2,000 databases, the binders' allocations were 8% of the live heap. |
| [Huge pages](huge-pages.md), on a quiet machine | App mix 9 to 14%. In their first 10 s a read costs 5% more and an update 7%, while the pages are collapsed. |

## Result

In the [published comparison](../docs/benchmarks.md#efficiency), the app mix is 17% above `540daa6` in a cluster's first 20 s with 64 clients, and 2% below it in the next 20 s with 256. On reserved cores of a busy machine,
`DURATION=20 ROUNDS=3 CLIENTS=64 scripts/compare.sh many-tenants` gave these µs per operation, with the commits in turn:

| Three consecutive runs of | `540daa6` | `fd4a195` | Ratio of the sums |
| --- | --- | --- | --- |
| The first clusters | 236, 209, 237 | 217, 198, 204 | 0.91 |
| The second | 230, 211, 224 | 242, 193, 195 | 0.95 |
| The third | 184, 169, 180 | 214, 208, 200 | 1.17 |

The medians of all nine are 211 and 204. So a warm cluster is about level with `540daa6`, and a new one is not shown to be within 10%.

## Attempts that were not kept

| Attempt | Relative CPU time | Finding |
| --- | --- | --- |
| [Profile-guided optimization](#profile-guided-optimization) | App mix 0.98 and 1.04 | |
| One processor per storage node | App mix 0.87 and 0.91, with 7 to 8% more throughput | A sync of a table file or a garbage collection would then stall every tenant. |
| `--minimize-cpus` on all nodes, on a quiet machine | Read 0.91, update 0.80, app mix 0.96 | It stays a switch. On storage alone at 8,000 operations/s, it saved 6%, and the p99 was 14, 9 and 31 ms against 9, 8 and 24. |
| The same only while threads wait for a core | Not built | Storage's threads wait 2.7 times as long as they run in the app mix, but 0.7 times under reads, and no threshold was clearly safe for the noisy test. |
| `SCHED_BATCH` for all threads | App mix 0.93, update 0.96 | It matters only where nodes share saturated cores, and a woken thread then waits behind a runaway. `chrt --batch 0` sets it. |
| The event loop on loopback, with batches of 300 and 125 µs | Read 0.91 and 0.96 | 20 and 14% less throughput |
| Proposals wait for the acknowledgment of the previous ones | App mix 1.02, update 0.99 | |
| A node proposes once per 2 ms | App mix 1.00, update 0.96 | Updates lost 12% of their throughput. |
| Commits wait for the pong too | App mix 0.99, update 1.04 and 1.07 | |
| The leader confirms all reads without locks, in batches | Read 1.05, and 0.99 with 256 clients; app mix 1.10 and 1.09 | The query node saves 7% of a read, and storage loses more. |
| Applied batches are sorted by key | An update's memtable inserts 0.94 | The misses are those of the row's own key. |
| The watchdog probes only if no processor is idle | 1.00 to 1.12 | The context switches did not change. |

**Wrong guess:** that fewer Raft rounds would save a tenth, since syncs, their messages and their wake-ups are about a fifth of the app mix. In a closed loop, the clients that wait for a commit are
missing from the batches of reads.

### Profile-guided optimization

A profile of all nodes under the app mix, reads and updates lowered the query node's user time by 2 and 8% in two pairs of clusters, and did not lower the cluster's time. That is the third such result; the code waits
for memory and for the kernel, not for calls.

It would also be unsafe. The watchdog [interrupts](containment.md) a function by its package, and knows only the functions that exist after inlining. A profile raises the inlining budget from 80 to 2,000, so a function that holds a mutex
could become part of an interruptible one. The function table would first have to cover inlined code.

## Roofline

Counts per statement, over all nodes, with 64 clients at `1c0d50f`. The first six rows are from a quiet machine, and the others from the profile above. In parentheses is the least that the design needs when every batch is full.

| | Read by key | Update by key | App mix |
| --- | --- | --- | --- |
| Requests to storage | 1.00 (1) | 1.00 (1) | 1.01 (1) |
| Messages between nodes | 4.2 (2) | 2.1 (2) | 4.0 (2) |
| Write calls | 1.55 (1) | 1.72 (1) | 2.11 (1) |
| Read calls | 2.55 (1) | 2.50 (1) | 3.49 (1) |
| Log syncs | 0 | 0.10 (near 0) | 0.09 (near 0) |
| Bytes in write calls, which exclude the log | 330 | 1,210 | 1,670 |
| Context switches | 0.38 (near 0) | 1.48 (near 0) | 1.46 (near 0) |
| Allocations, and their bytes | 16; 1,600 | 36; 6,200 | 55; 5,400 |

On that busy host, the write to the client took 12 to 17 µs, a read call about 1.3, a log sync 170 to 200, and a context switch about 25 in Go's scheduler and the kernel. The floor that follows from those prices:

| µs per statement | Read by key | Update by key | App mix |
| --- | --- | --- | --- |
| One read and one write of the client's socket | 14 | 17 | 19 |
| Finding the rows: row cache and Pebble | 8 | 15 | 15 |
| Memtable inserts on three replicas | 0 | 21 | 8 |
| **Floor**, without flushes, syncs and any code of ours | **22** | **53** | **42** |
| Wake-ups and log syncs, which larger batches would share | 12 | 56 | 49 |
| Other socket calls | 8 | 15 | 21 |
| Flushes, compactions and the backup | 0 | 13 | 10 |
| The rest: SQL, transactions, Raft, encoding and allocation | 36 | 65 | 116 |
| **All samples** | **78** | **202** | **238** |

The first two floors agree with the inherited 21 and 50 µs. The app mix's is above the 25 µs that its share of reads suggests, because its statements read and write several keys; per operation it is 47 µs. A quiet host is about a quarter faster.

## Few clients, and thousands of databases

µs per statement on a quiet machine, in three alternating turns of 1 to 5 s. `1c0d50f` precedes the huge pages.

| Load | Clients | `540daa6` | `1c0d50f` |
| --- | --- | --- | --- |
| Read by key | 1 | 366, 342, 342 | 427, 372, 386 |
| | 8 | 132, 124, 135 | 143, 136, 157 |
| Update by key | 1 | 974; 1,010; 1,039 | 1,004; 970; 968 |
| | 8 | 329, 347, 315 | 377, 387, 345 |
| App mix on 2,000 databases, with 4,000 connections | 64 | 168, 195, 151 | 196, 185, 181 |

With one client, a read makes 7 context switches and an update 22. Socket writes, `epoll_wait` and futexes are two thirds of the query node's time for such a read.

With 2,000 databases and cold caches, planning was 10% of the query node's profile and garbage collection 9%. The backup was 7% of storage's, against 2% with 200 databases, because each changed database costs a seek per upload.
