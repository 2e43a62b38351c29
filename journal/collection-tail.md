# First queries during a garbage collection

## Problem

On [an eighth of the fleet](fleet-load.md#an-eighth-of-the-fleet), a first query's p99 was 42 to 48 ms, but 204 to 573 ms in a phase in which query nodes collected a live heap of 1.2 GB.
The slowest waited about a second for their key exchange.

## Causes

1. **The queue's rate followed the scheduler's latency.** It admitted two steps per three yields on four processors. In an execution trace of a local collection, a yield took 1.9 ms on average,
   which allows 180 connections/s. Slower statements made the pools on one machine of the fleet open 1,070 connections.
2. **The node marked on four of its six processors.** It doubles its count before a long collection, but assumed that none starts while [the headroom grows](heap-headroom.md#rare-collections-on-query-nodes).
   The headroom grows by 32 MiB/s, and these nodes allocated 55 to 70 MB/s.
   Two nodes whose collections in the same seconds had few of the slow queries had six processors beforehand.
3. **The workload hid the first connections.** With `--dns-addr` it sent one TLS server name for all databases, so the queue could not prefer a name without connections. It now sends the database's host name, as drivers do.
   That was not measured by itself. Clients that share a server name still depend on the queue's rate alone.

**Wrong guesses:** that assists or idle mark workers cause the tail. Assists took under 70 ms of processor time in nearly all collections, against 500 to 4,000 ms of the dedicated worker.
Idle workers ran for a median of 1.8 ms at a time, but the tail stayed without them (below).

## Method

One query node with TLS, four processors and `--event-loop=always`, one storage node, and `workload fleet --pools growing` with 1,000 active databases, 50 first queries/s and one server name. All shared four cores, on loopback.
An uncommitted file added 2 million linked objects, for a live heap of about 570 MB with the ballast. Two collections were forced in 12 measured seconds, so the p99 is about the worst of a collection.
The machine's load average was 65 to 210 on 32 cores, and a collection marked for 0.5 to 4.3 s. **Only large effects are visible.** Compared runs alternated. Cells are p99 in ms.

## A reserve for the queue

[The earlier reserve](connection-admission.md#after-a-stall) gave steps a fifth of the processors at an assumed 350 µs each, and failed with a large RSA key. The queue now times three signatures of each new certificate,
and adds the fastest to a connection's cost. With 8,192 bits no step fits a round, so the queue works as before: no neighbor failed in three runs of `containment/forged_proxy_headers_outrank_trusted_proxy`.

| Load | Measure | Before | With the reserve |
| --- | --- | --- | --- |
| 3,200/s, which often saturates the cores during marking | First query | 1,942; 1,180; 598; 987; 1,012; 2,818; 5,014; 1,114 | 110; 139; 186; 193; 249; 213; 146; 403 |
| | App mix | 737; 307; 202; 202; 124; 1,040; 3,621; 1,311 | 116; 111; 4,145; 1,769; 1,434; 774; 762; 1,212 |
| 2,500/s | First query | 995; 537; 167; 45; 168 | 168; 59; 173; 317; 46 |
| | App mix | 332; 243; 73; 29; 79 | 313; 37; 118; 203; 30 |

The reserve bounds the first queries when the queue is the limit. It does not help the statements: their median p99 at 3,200/s was 0.5 s before and 1.0 s after, within a spread of a factor of 30, so a cost to them is not excluded.
One run at 2,500/s without a forced collection had 38 ms for first queries and 24 ms for the app mix.

Timing each handshake was not built. It needs a hook below TLS on both ports, and its wall time grows during a collection, which would shrink the reserve when it is needed.
So a client that chooses an expensive curve costs more than is assumed. A round's limit of three steps per processor bounds that, and it was not measured.

## Processors during marking

The headroom now defers a collection only while the heap grows more slowly than the goal can. Four cores cannot show four against six processors, so these runs set `--cpus`, with the reserve.

| Load | Processors | First query | App mix |
| --- | --- | --- | --- |
| 3,200/s | 2 | 155; 5,014; 664 | 1,008; 7,176; 5,014 |
| | 4 | 643; 102; 122 | 1,106; 72; 147 |
| 2,500/s | 3 | 66; 92; 104 | 37; 57; 102 |
| | 4 | 173; 317; 46 | 118; 203; 30 |

Too few processors are much worse than too many. But where other processes need a core, a processor for every core may be worse than one fewer, because idle workers fill them all.

## Attempts that were not kept

| Attempt | Result |
| --- | --- |
| No idle mark workers. Go omits them in a periodic collection, which a prototype started through the runtime's private `forcegcperiod`. | At 2,500/s, first queries had 111, 133 and 116 ms, against 173, 317 and 46. The app mix had 113, 123 and 71, against 118, 203 and 30. That does not justify a private variable. |
| Shorter marking | Not built. Plans, their instances and catalogs lead the heap profile, and no allocation site had more than 6% of the node's own objects. |

## What remains

A collection still puts both statements and first queries above 50 ms on this machine. During marking, the trace shows runnable goroutines waiting 4 to 7 ms at the 90th percentile, and a login has several such waits.
The next steps are a trace of a collection on a machine of the fleet, and a smaller graph of cached plans.
