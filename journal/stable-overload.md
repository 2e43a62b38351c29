# Stable overload

## Problem

`pool.query` of node-postgres closes its connection after any error. A refused statement therefore caused a login, which cost more and ran first. A short spike left a node at 2 to 3% goodput without
recovery (inherited). With `workload overload`, 808e25a9 completed 49 statements/s in a spike and none afterwards. At 9,000/s, half of its capacity, it collapsed without a spike in three of three runs.

## Decision

[Connections are admitted](connection-admission.md). A statement waits at [the gate](overload-gate.md) for 500 ms before it is refused, and a cancellation ends the wait. A pool has a bounded number
of connections, so a delay slows it down at no cost. The wait precedes Parse and Bind, except for a text that may be exempt, such as `BEGIN`.

## Measurements

One query node on one core, 300 pools of up to 10 connections, 5,000 statements/s and a spike of 54,000/s for 10 s. The capacity is the goodput with two connections per pool. Compilers shared the cores.

| Variant | Completed per second | Share of the adjacent run's capacity | `53000` | Failed first queries of about 490 |
| --- | --- | --- | --- | --- |
| Capacity | 19,129; 21,081; 14,412; 19,380; 19,467 | | 0 | 0 |
| 808e25a9 | 49 | 0% | 705 | 403 |
| The delay without the admission of connections (9,000/s before the spike) | Collapsed as 808e25a9 did | | | |
| **All changes** | 13,629; 12,131; 9,648; 14,961; 12,710 | 71; 58; 67; 77; 65% | 1; 537; 0; 1; 0 | 54; 88; 287; 26; 66 |
| With a delay of 50 ms | 12,329; 14,528 | 64; 75% | 2,024; 2,130 | 453; 408 |
| Without the wait before Parse and Bind | 13,692 | 72% | 0 | 50 |
| Handshakes slow down only just before refusals begin | 6,546; 11,743; 11,923 | 45; 61; 62% | 3; 802; 1,837 | 209; 18; 19 |
| One accept per eight yields during a backlog | 16,972 | 87% | 0 | 487 |

The admission of connections ends the collapse. The longer delay gains no goodput, but saves most first queries. The early wait gains nothing here, because so little is refused.

The target of 80% is missed on one core. The loss is the pools' attempts to grow, which time out and are repeated. The last variant leaves them in the kernel's backlog and meets the target, but no idle
database can connect, so it was committed and then removed. A wrong guess was that letting the pools fill quickly would end that waste: the node served fewer statements.

From 2 s after the spike, four runs had no pooled error, and one had 22 in 10,000. The latency is not normal by then: the p99 of the next 2 to 3 s was 0.9 to 1.8 s, while the clients' own queues drained.

| Single runs | 808e25a9 | Now |
| --- | --- | --- |
| The spike on two cores, whose capacity is 31,529/s | 8,914/s | 28,057/s, or 89% |
| Loss of one of two nodes at 10,000/s | 1% goodput to the end | No error |
| 3,000 connections at once, beside empty pools at 5,000/s | No goodput to the end | 8% of the first 5 s failed, and nothing later. Most of the 3,000 were closed as the oldest unauthenticated ones. |
| 90 real node-postgres pools, 700 heavy statements/s and 6,000/s for 5 s | 9 to 322/s in the 6 s after the spike | No `53000`; about 1,000/s from the spike's fourth second; 16 errors in the fourth second after it, and then none |

### Later attempts

None reached the target. The machine's load average was 60 to 70.

| Variant | Completed per second | Share of the capacity | Failed first queries |
| --- | --- | --- | --- |
| Connections wait on goroutines | 12,416; 10,776 | 59; 51% of 21,008 | 71; 180 |
| [Without goroutines](connection-admission.md#waiting-without-a-goroutine), which was kept | 11,846; 12,959 | 56; 62% of 21,008 | 74; 48 |
| One step per 10 ms while the processor is busy, in a spike of 8 s | 10,560, against 14,073 | 61% of 17,255, against 82% | 333, against 24 |

Profiles of one more pair without goroutines (12,924/s, or 70% of 18,512) show two losses. Connections take 23% of the processor in place of 4%, and half of that is accepting and closing them.
A statement also costs about 50 µs in place of 43, on up to five times as many connections.

The latency 2 s after the spike is bounded by the clients. Their queues are first-in, first-out with a timeout of 2 s, so they then still hold the 10,000 statements that have arrived since the spike.
The capacity runs, which open no connection, had a p99 of 469 and 660 ms in that phase, and the kept variant 930 and 979 ms.

No rule detects a garbage collection. Collections that marked for 183 and 244 ms caused no refusal. One that holds statements back for more than 500 ms still would.

## Health

Health followed gossip, and a node in a partitioned zone stayed in the load balancer for 35 s (inherited). Now a health check or a failed request starts a count, which any served request ends. Every 250 ms
the node sends a login request for a random name, so that a node without clients can fail and recover. Seven intervals outlast a failover. Without checks or failures it sends nothing.
With two of three storage nodes paused and one check per second, the first 503 came after 2.6 s in three of three runs.
A threshold on the error rate was not built: one unavailable busy range would fail every node together.

## Creation without the system range

A creation read the default budget from the system range. A node now also reads it every 30 s, and uses the last value after a read has failed for 2 s. Returning the cached value first would have broken the
promise that a change applies within 1 s. A node that has never read the value still refuses, since a guess would be stored for good.

## On a quiet machine

808e25a9 and 26083149 alternated three times on an otherwise idle machine with 32 AMD EPYC cores. One query node with TLS had one core, one storage node four, and one generator the last 24.
The command was `baltradb workload overload --timeout 2s --quiet 3s --event 5s`, with 5,000 pooled statements/s. The storm was 1,500 connections/s with `--storm-source 127.0.0.2`.

| | 808e25a9 | 26083149 |
| --- | --- | --- |
| Storm: failed pooled statements, of about 25,000 | 24,760; 24,570; 24,472 | 0; 0; 20 |
| Storm: their p99 in ms, which is 3.1 to 4.7 when quiet | about 4,000 | 217; 124; 1,638 |
| Storm: failed first queries, of about 250 | 252; 251; 251 | 0; 0; 0 |
| Storm: their p99 in ms | about 4,000 | 414; 274; 1,753 |
| Spike of 30,000/s: completions per second | 157; 118; 209 | 12,240; 10,990; 11,850 |
| From 2 s after the spike: failed pooled statements, of about 15,000 | 14,562; 14,549; 14,577 | 0; 919; 0 |
| From 2 s after the spike: their p99 in ms | about 3,800 | 1,409; 2,916; 1,745 |
| `scripts/compare.sh app-mix`, 64 clients, 6 s: CPU µs per operation | 185; 164; 191 | 183; 175; 162 |
| The same for `tpcb`: transactions per second | 3,841; 4,408; 5,104 | 4,236; 4,244; 4,205 |

The collapse is gone, and the latency targets are missed by far. The storm's p99 is much worse than the 16 to 28 ms of [the earlier runs](connection-admission.md), which had 4,000 pooled statements/s and a
separate generator for the storm. Which of the two differences matters was not isolated. This run did not measure the node's capacity.
