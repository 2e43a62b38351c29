# Isolation: the causes of the tails, and what each mechanism gains

## Problem

With a 6 s ramp, the first query's p99 was 12 to 15 ms under writes, and the viral database's was 100 to 570 ms. Only one
kind of runaway had been tried. The method here: a Go execution trace of every node, reduced to the intervals of over 1 ms in
which a goroutine ran, was runnable or was in a system call, grouped by stack.

Figures are p99 in ms. "Quiet" means a 32-core machine that ran nothing else, with five nodes of two processors on ten cores
and the generator on six. "Busy" means six and two reserved cores of a machine that was running builds and tests, where the quiet
phase alone varied between 8 and 15 ms.

## Causes, in the order found

| Cause | Evidence | Change | Gain |
| --- | --- | --- | --- |
| The generator's pool of 64 connections | 20,000/s × 3.5 ms needs 70 | A pool of 256 | Quiet, by itself, three runs each. Viral writes: 3,572, 1,704, 1,483 → 69, 19, 20. Hot row: 2,851, 856, 1,114 → 10, 8, 7. |
| Garbage collections on query nodes | A mark phase of 566 ms (busy). Of 160 MB of live heap, 120 MB were plans and parse trees that had been used once. | Past 512 entries, a cache admits a key when it is offered again | With the next three, quiet. First query under writes: 24, 23, 20 → 11, 10, 8.6. Viral writes: 69, 19, 20 → 19, 15, 13. Not measured separately; other work on the read path landed in the same interval. |
| Flushes held a processor for 10 ms | The flush goroutine and its writer wake each other, so Go never polls the network | Table writers yield every 200 µs | See above |
| First queries queued for a slot | Decoding the catalog and planning take over 200 µs | A credit of 3 ms for a tenant that has not used a slot lately; it refills at 1% of a processor | See above |
| A login waited for the header before its first reply | One round trip | The two overlap | See above |
| Collections were frequent | One per 400 MB allocated | The ballast's limit rose from 256 MiB to 1 GiB, still at most an eighth of the memory | Quiet, by itself. First query under reads: p99 8.4, 7.5, 8.4 → 7.0, 6.8, 7.5; p99.9 19, 18, 19 → 10, 12, 11. Viral writes: 19, 15, 13 → 12, 14, 12. It costs 1 to 1.4 GB of resident memory. |
| Huge strings stopped the node | One 256 MiB copy cannot be preempted, and the collector waited 270 ms for it. Meanwhile it held the only slot. | `\|\|`, `repeat`, `upper` and `lower` work in pieces of 32 KiB. After 3 ms without a hand-over, one more slot is lent to tenants that hold none. | First query: 2,000 (busy) → 408 and 897 with the loan and the credit (quiet) → 10.6 and 8.9 with the pieces |
| `accept` blocked for 38 ms | Linux doubles the descriptor table on demand, and waits for a grace period | The table is grown at start | Quiet, connection storm: 30 and 36 → 11 and 9.3. The generator got the same change. |
| A large commit was evaluated for 6 ms at a time | Its existence checks | It yields every 200 µs | Write flood: 15 and 21 → 17 and 16. Within the noise. |
| 50 runaways starved a hot row | Its batch was one long statement, with a 51st of a slot | Each statement of a batch has its own first slice | Quiet, the hot row: 4,686 and 4,325 → 9.2, 8.6, 14 |
| A runaway used five times its budget | A statement that needs no storage ran for 5 ms on each of 16 connections whenever the local throttle expired | A database in debt asks home before the statement | Busy: 4,500 to 5,700 RU/s → 1,053, of 1,000 |

## Wrong guesses

- **The split and the move cause the viral database's tail.** The seconds in which they happen do not stand out.
- **A scan should yield within its 750 µs reply.** First query beside a scan loop, with and without: 11.8, 15.6, 14.0 against
  12.1, 13.8, 12.4. "Yield within a scan's reply" built it, and "Ask home before a statement of a database in debt, and stop
  yielding in scans" removed it. Yielding between iterations of the Raft loop showed no gain either, and was not committed.
- **Cold reads block a connection's reader.** After a restart with an empty page cache, 4 of 294 block reads took over 1 ms.
  The tail on separate machines followed that of a bare TCP connect, which was measured at the same time.
- **A regular expression stalls the node.** It was the end of the preceding phase's huge string.

## What each mechanism gains

Busy, two runs each, 300 idle databases, a step of 9 s. A third round is omitted because the quiet phases of some of its runs
reached 120 to 170 ms. A mechanism was removed by a flag or by changing one line. Only large differences mean anything here.

| Load | Mechanisms | First query | Steady | Viral | Servers' cores |
| --- | --- | --- | --- | --- | --- |
| 16 endless PL/pgSQL loops, and 5,000 reads/s | Budgets and slots | 14, 17 | 9, 10 | 7, 9 | 2.6 |
| | Slots only | 24, 22 | 19, 17 | 14, 12 | 3.5 |
| | Budgets only | 21, 19 | 12, 11 | 14, 12 | 2.6 |
| | Neither, but work still yields | 24, 27 | 23, 21 | 14, 14 | 4.5 |
| A write flood on 64 connections | The write queue's limit of 1 MiB in flight | 15, 16 | 13, 14 | | 3.4 |
| | No limit | 21, 22 | 15, 20 | | 3.5 |
| 10,000 writes/s | Split and move | 14, 18 | 9, 11 | 16, 25 | 3.5 |
| | Split only | 24, 14 | 17, 11 | 27, 18 | 3.6 |
| | Neither | 23, 18 | 17, 14 | 48, 27 | 3.5 |

- Budgets end the load, after a burst of 2.5 s of processor time. Slots bound it meanwhile: they halve the runaway's rate, and
  the first query's median falls from 11 to 7 or 8 ms. Most of the protection is the yield; see [cpu-scheduling.md](cpu-scheduling.md).
- With three storage nodes, every node applies every write wherever the leader is. So the split and the move gain little
  here, and the move's own gain is within the noise. Clusters in which the replicas move too were not measured.

## The two mechanisms for a hot row

20,000 updates/s were offered through two query nodes, on 256 connections, with a timeout of 1 s. Busy, two runs each.

| Batching on the query node | Reading a write that is still being replicated | Served | Viral p99 | First query's p99 |
| --- | --- | --- | --- | --- |
| On | On | All | 73, 105 | 36, 59 |
| On | Off | All, and 70% | 934, over 1,000 | 37, 41 |
| Off | On | 19%, 16% | Over 1,000 | 268, 256 |
| Off | Off | 4%, 2% | Over 1,000 | 65, 46 |

Batching is the larger gain. With two query nodes, their batches alternate, so each needs the other's write before it is
durable; both are required. Without batching, hundreds of lock waiters also hurt the neighbors.

## Work that bypassed the slots

The same traces, of the kinds of runaway that were still slow. The figures are the first query's p99 on three 8-core VMs, one run each, with five nodes of two
processors and the generator on the same cores. Each phase took 3 s, and the quiet p99 was 5 to 15 ms.

| Runaway | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `long-calls`, large budget | The thread that resumed a yielding goroutine had been the network poller. `Gosched` started a successor before that, not after it, so nothing polled during a slice that overran. | The order is reversed | 36, 18, 18 | 20, 14, 9.2 |
| `retry-loop`, large budget | Each of 100 scans ran for 120 µs on the connection's reader before it asked for a slot. The reader was busy for up to 25 ms at a time. | A database has a credit of 0.8 ms for such attempts, which refills at a tenth of a processor. Without credit, its scans start in a slot. | 96, 70, 80 | 33, 12, 21 |
| 50 runaways | Each ran for its credit of 3 ms without a slot, all at once | The credits of a node add up to 3 ms per slot, and refill at a quarter of the slots | 76, 68, 53 | 18, 8.2, 19 |

The last two changes were in one binary. The second lowers that runaway's own rate by 28% on a node with one slot. In a test of the first alone, beside a goroutine
that yielded every 8 ms, an echo's p90 fell from 6.6–7.1 to 1.3–2.1 ms.

**Two spare processors** beyond `--cpus`, with the slots unchanged, were to keep the collector and blocked system calls from delaying short requests. Two
runs each, on six cores of a busy machine, with the large budget:

| | Quiet | `huge-parse` | `huge-output` | `connection-storm` | `ddl-flood` | `write-flood` |
| --- | --- | --- | --- | --- | --- | --- |
| Without | 7.8, 5.3 | 17, 16 | 18, 18 | 15, 10 | 9.9, 8.5 | 21, 21 |
| With | 7.9, 10 | 19, 15 | 14, 12 | 10, 12 | 11, 28 | 16, 21 |

Only `huge-output` gained, and the quiet CPU time rose by 10 to 39%, so it was not committed.

**An error of the method:** the tails of 25 to 50 ms beside `ddl-flood` and `connection-storm` were mostly those of `bulk-load`, whose statements and compactions
continued for 8 s into their phases. It now runs last.

## What remains

- A write flood's entry takes 2 to 10 ms in the memtable. That is now [outside the Raft loop](parallel-inserts.md#writing-outside-the-raft-loop), but a
  neighbor's commit still waits for one. Busy, one run each, the first query's p99 rose from 6.5 to 13 ms beside a flood, and from 13 to 39 beside four
  bulk loads. The trace of those shows log syncs of up to 63 ms, and a garbage collection of 192 ms on a storage node.
- Short statements are ordered by tenant only while a query node is saturated; see [overload-gate.md](overload-gate.md).
- Other functions of one huge value are preemptible but not sliced, and some copy it at once.

## Two regressions, measured again on an otherwise idle machine

The loopback runs of `fd4a195` shared their machine with other benchmarks. These three alternating runs of `scripts/isolation.sh noisy` did not.

| p99, ms | Phase | `540daa6` | `96b8d43` |
| --- | --- | --- | --- |
| First query | Quiet | 5.1, 4.9, 5.1 | 10, 5.0, 5.1 |
| | Viral reads | 6.5, 6.6, 6.0 | 7.7, 9.0, 6.0 |
| | Viral inserts | 12, 14, 11 | 13, 12, 17 |
| | One hot row | 5.4, 6.3, 5.2 | 13, 9.8, 10 |
| Viral database | Viral inserts | 105, 147, 76 | 36, 20, 20 |
| | One hot row | 5.8, 6.1, 6.9 | 15, 9.6, 8.7 |

So the regression beside inserts was mostly the shared machine. The one beside a hot row is real: the nodes use 3.6 to 3.9 of their seven cores,
against 3.0 to 3.1. Its cause is not known.

100,000 reads/s in the fleet shape showed no clear difference. The worst p99 of the first two seconds at that rate was 207, 57 and 43 ms at `540daa6`, and 35, 94 and
52 ms at `96b8d43`. Profiles of 3 s followed:

| Share of CPU time | `540daa6` | `96b8d43` |
| --- | --- | --- |
| Storage nodes: evaluating requests | 25 to 27% | 33 to 37% |
| Storage nodes: system calls; Go's scheduler | 26 to 32%; 17 to 21% | 21 to 25%; 11 to 12% |
| Four query nodes: executing statements | 30 to 33% | 33 to 36% |
| Four query nodes: system calls; Go's scheduler | 29 to 31%; 25 to 33% | 25 to 28%; 26% |

Those query nodes used 3.4 to 3.6 s, against 2.7 to 3.0 s. At 2,500 reads/s each, half of their time is wake-ups and socket calls.
