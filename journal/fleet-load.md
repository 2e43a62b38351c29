# Loading the fleet with its backup

## The questions for many machines

One machine cannot answer these, because its processors are the limit long before the fleet's load per node is reached.

1. With pools that grow, the shipped HAProxy and a store that takes 60 ms per PUT, what do the setup and the real test give at 83917fea? An eighth of the fleet answers that.
2. Do the new uploader and placement load the fleet without a stall or a storm, and does routing by name beat HAProxy? First an eighth, and then the full size,
   because 83917fea loaded an eighth and stalled only at 908,000 databases.

## Making the test realistic

| Change | Why | What it showed |
| --- | --- | --- |
| Pools start with one connection and grow as those of node-postgres do | Full pools hid every login storm. | 83917fea collapses in the first second and never recovers (below). |
| The run goes through the HAProxy of `deploy/` | `--steer` had no hop, and never spread a database. | The hop adds 13 ms to an idle first query, because seven of its round trips cross it. |
| The store takes 60 ms per PUT, and is MinIO on several machines | A directory hid the uploader's serial requests. | 83917fea stalls at an eighth too, and even while 2,763 idle databases are created in one range. |
| Viral databases have the default budget | The target says so. | None was throttled. The writer used 97,000 RU/s of its 200,000. |
| A setup resumes from `count(*)` of the users | It deleted and loaded everything again, also after one failed statement. | |
| Generator 0 hashes the names itself, and asks the cluster only about those between the nearest keys of other ranges | Locating 1.2 million names five times took 170 s. | It is ready after 15 s at an eighth, with 11 s of waiting for placement. |

Mistakes on the way:

- **The first pools had no idle timeout, and two load balancers could hold only 19,000 connections,** because a process on those machines has 20,000 descriptors. The step of the
  warm-up filled them within seconds, and nothing connected again. That run measured the harness, and was discarded. Pools now close a connection after 10 s, and there are more balancers.
  One HAProxy that had reached its limit kept resetting connections after its clients had gone, until a restart.
- **The nodes started 70 s before MinIO had its bucket,** which gave one setup a lag of 68 s that was not the product's. The script now waits for the bucket.
- A resumed load can get `23505`, if a commit whose outcome was unknown applies after the count. The next attempt counts again.

## An eighth of the fleet

10 storage machines (4 cores), 5 query machines (6), 6 generators, 6 load balancers (2 to 6) and 4 machines of the store (2). All are virtual, and their network is a user-space tunnel on the same
cores, with a least round trip of 2 to 3 ms. 150,000 databases with about 7 GB of rows. Each column is one run on the same machines.

| The setup | 83917fea | A fixed backlog limit, and overlapped reads | Also the new uploader and placement (f52a3d42) |
| --- | --- | --- | --- |
| Time | Stopped after 350 s, with half of the databases | 373 s | 182 s; half of the generators after 167 s |
| The same CPU time on all 70 cores | | 136 s | 93 s |
| Repeated attempts | Timeouts of 2 minutes | 286 | 36, all `57P03` |
| Longest lag of the backup | 359 s, rising | 317 s | 12 s from 40 s after the store was ready |
| Placement actions; snapshots | Not counted; 1,659 | 2,812; 483 in the first 150 s | 352 transfers; no change of replicas |
| Busy cores of a storage machine: median, most | | 1.8, 3.3 | 2.8, 3.0 |

In the middle column, the four primaries were saturated while the other six machines were half idle, and 23% of their CPU time went to computing the backup's lag for metrics scrapes. The `57P03` of the last
column came from load transfers to a saturated node, after which a range had no serving leader for 5 to 12 s.

The runs had 37,500 operations/s of the app mix and one viral writer of 20,000/s, with a ramp of 40 s and 45 s at the full load. Cells are p50 / p99 in ms at the full load.

| | 83917fea, HAProxy | f52a3d42, HAProxy | f52a3d42, DNS |
| --- | --- | --- | --- |
| First query, idle fleet | 36 / 65 | 31 / 51 | 18 / 26 |
| The null server, idle fleet; under the load | 21 / 37; 29 / 69 | 18 / 28; 22 / 62 | 16 / 25; 26 / 56 |
| First query before the noisy tenants | 1,106 / 3,441 | 78 / 211 | 26 / 42 |
| First query | 387 / 2,212 | 126 / 371 | 31 / 204 |
| First query in the noisy range | 5,046 / 6,586 | 158 / 1,073 | 34 / 573 |
| App mix | 91 / 6,095 | 29 / 232 | 11 / 99 |
| Viral writes | 5,046 / 5,276 | 2,441 / 3,621 | 16 / 246 |
| Failed in all phases: app mix; steady neighbors; viral | 12.5%; 69%; 22% | None | None |
| CPU per operation: query + storage nodes; HAProxy | 230 + 227; 65 µs | 162 + 172; 47 µs | 166 + 161 µs |

83917fea's storage nodes had restarted 25 s before its run, because only the later uploader could prepare it. The DNS run followed the HAProxy run, so its caches were warm in the warm-up.

Why the last ones were last:

1. **HAProxy kept the viral pool on one query node,** which used 4.4 cores while the others used 3.0. That node's process stayed below the 60% at which it reports itself busy. The hosts also took 24% of the balancers' cores.
2. **By name, the tail is the query nodes' garbage collections.** The slowest 1% waited 840 ms, and 1,150 ms in the noisy range, for their TLS key exchange. Most began in two seconds, on the two nodes that
   collected then, with a live heap of 1.2 GB. The pools on one of them opened 1,070 connections in those 5 s, and 167 waited in its queue while 1.5 to 1.8 of its cores were idle. In the ramp, which had no such event, the p99 was 48 ms.

The workload then sent one TLS server name for all databases, which real drivers do not, and which hid first connections from the queue. [The tail of a collection](collection-tail.md) has that and two fixes.

## Where the time goes at full size

80 storage machines (4 cores, 5 failure domains), 40 query machines (6), 41 generators (4 to 6), 32 load balancers (4) and a store of 8 machines (4), with TLS, the backup and the default sizes.
The least round trip was 2 ms. Each column is one run, and no answer was wrong. The nodes were at 165ce7e1. For the run by name, the query nodes were restarted with d123b76f, which has those two
fixes, so the two runs differ in more than the entry point. Figures for 83917fea are inherited, and had full pools, no load balancer, no backup and 30% of the data.

### The setup

| 1.2 million databases, through HAProxy | 83917fea | Now | Target |
| --- | --- | --- | --- |
| Time | Stalled at 908,000 with a backup | **252 s** | 300 s |
| Half of the generators had finished; 90%; the last | | 195; 222; 252 s | |
| The limit: the nodes' 53,800 CPU seconds on all 560 cores | | 96 s | |
| Snapshots; placement actions | 5,485; 20,723 | **46**; 1,202, of which 1,165 transfers | 500 |
| Repeated attempts | | **322**: 249 × `57P03`, 73 × `40003` | None |
| A node's longest lag: median, 90%, most | 456 s | **15, 46, 63 s** | 10 s |
| Uploaded | | 41.9 GB in 20,724 objects | |

| Until the 90% | Query | Storage | Store | Load balancers |
| --- | --- | --- | --- | --- |
| Computing: the server's user time | 29% | 36% | 15% | 5% |
| The server's system calls | 7% | 12% | 14% | 3% |
| Sending: all else, mostly the tunnel | 11% | 14% | 26% | 16% |
| Waiting for the disk; taken by the host | 0; 3% | 1; 4% | 3; 2% | 0; 4% |
| Idle | 50% | 32% | 40% | 72% |
| Busy cores of a machine: median, 90%, most | 2.9, 3.1, 3.4 | 2.5, 2.9, 3.2 | 2.2, 2.4, 2.5 | 1.0, 1.1, 1.2 |

Storage wrote 7.8 GB/s to its disks. The limit counts today's CPU time, and so says only how well it was spread. At an eighth, the last 30 s had one or two databases per generator left. They are probably the largest, which have up to 200 MB and load on one connection each.

What stands in the way:

- **The errors.** 122 of the 130 warnings about an unreachable leader name three ranges of one group. The host took 2.3 of the 4 cores of one of its machines throughout, which fell behind the log and
  needed snapshots. Then a second node of the group, the one with the lag of 63 s, was silent to all four peers for 12.7 s, although its process used 2.4 cores and answered for its metrics. Its cause is not known.
  The repair had moved replicas to that node, because a third one had been slow.
- **The lag.** That node's uploads fell from 6.8 to 0.3 MB/s while its lag rose, with only 400 to 1,000 databases pending and 2.7 busy cores. Recording an upload needs its range's majority, so the slow group may be the cause. That
  does not explain the median of 15 s. The store was loaded too: MinIO waited 1.6 s for a core per second that it ran.

### The real test

300,000 operations/s of the app mix and five noisy tests, for five minutes at the full load. Cells are p50 / p99 in ms.

| | Limit | 83917fea, not steered; steered | HAProxy | By name |
| --- | --- | --- | --- | --- |
| First query, idle fleet | 19; 33 through a balancer | 21 / 58 | 30 / 61 | 20 / 33 |
| The null server, idle fleet | 19 | 19 / 62 | 18 / 43 | 17 / 29 |
| **First query** | 19 | 57 / 279; 24 / 379 | 114 / 885 | **34 / 103** |
| **First query in a noisy range** | 19 | 55 / 287; 60 / 573 | 167 / 1,942; 2,720 in the ramp | **33 / 125** |
| The null server | 19 | 51 / 281; 21 / 324 | 19 / 115 | 29 / 89 |
| Read by key | 4 | 26 / 134; 9 / 158 | 25 / 274 | 13 / 61 |
| Transaction block | 16 | 107 / 449; 41 / 565 | 117 / 1,253 | 56 / 217 |
| Steady neighbors | 4 | 28 / 158; 30 / 578 | 44 / 500 | 16 / 1,442 |
| Viral reads; hot row (p99) | 4; 6 | 112; 94 and 3,162; 5,439 | 750; 5,079 | 47; 55 |
| Viral writes; UUID inserts; hot row with other work (p99) | 6 | 242 to 5,276 | Over 5,000 each | 3,277; 3,277; 3,850 |
| Viral queries that failed | 0 | 0.55%; 17% | 23% | **None** |
| App mix that failed, from the first second | 0 | 0.005%, and 0.28% in the warm-up | 0.03%; 0.55% in the warm-up | 0.11%; none before the full load |
| Served operations/s | | | 378,000 | 402,000 |
| CPU per operation: query + storage nodes; HAProxy | 46 µs | 338; 274 µs | 145 + 154; 57 µs | 165 + 166 µs |
| Longest lag of the backup | | No backup | 16 s | 13 s |

The limit counts round trips of 2 ms: nine for a first query, and 1 ms for its client's hashing. A lookup adds one, and a load balancer seven. In the run through HAProxy, 99,698 of the 7.5 million failed viral
queries were UUID inserts beyond the default storage limit of 1 GiB, so the test now raises that limit, as the run by name did.

| At the full load | Query, HAProxy | Storage, HAProxy | HAProxy | Query, by name | Storage, by name |
| --- | --- | --- | --- | --- | --- |
| Computing: the server's user time | 18% | 12% | 8% | 21% | 13% |
| The server's system calls | 5% | 7% | 9% | 7% | 8% |
| Sending: all else, mostly the tunnel | 24% | 14% | 41% | 26% | 20% |
| Waiting for the disk; taken by the host | 0; 3% | 2; 3% | 0; 2% | 0; 3% | 2; 3% |
| Idle | 50% | 62% | 40% | 43% | 53% |
| Busy cores of a machine: median, 90%, most | 2.6, 3.8, 4.9 | 1.3, 1.8, 2.5 | 2.3, 2.4, 2.7 | 3.2, 3.8, 4.1 | 1.6, 2.3, 3.2 |
| The server's wait for a core, per second that it ran | 0.35 s | 0.44 s | 1.34 s | 0.44 s | 0.71 s |

After the run by name, the 16 storage machines of one failure domain were cut off for 25 s. From 2 s before to 5 s after that, a first query's p99 was 1,499 ms, and the app mix's 2,015 ms. In the next 20 s they were 168 and 1,049 ms.
0.18% of all operations failed in that time, most with `53000`.

Why the last ones were last:

1. **By name, the first query's tail is now mostly the null server's:** 103 and 125 ms against 89. The null server does no work, so that part is nine round trips through a tunnel on busy machines, which takes as much CPU time
   as the nodes. It fell from 281 ms, on other machines. Only fewer round trips and fewer packets can lower it. Above it, the slowest 1% spent 96 ms in the TLS step against the null server's 27, and 45 ms in the query against 24.
2. **No single machine dominates any more.** The query node with the most of the 300 slowest first queries had 34, and 73 in the noisy ranges; at 83917fea it had 29 and 58 of 61. The machine that lost 1.8 cores to its host was neither of those.
3. **HAProxy is the wrong entry point on this network.** Through it, every step was three to ten times as slow as the null server's: a TLS handshake took 64 ms on average against 6.6. It waited 1.3 s for a core per second that it ran.
   The viral pools of 1,000 connections were then full, and served 11,000 to 13,000 writes/s. A gateway must beat names on these figures, or serve only what names cannot.
4. **Three viral modes that write fall 3 s behind at times,** although all their queries were served, and their medians are 38 to 154 ms. The three busiest storage machines were the replicas of the UUID inserts, with 0.5 to 1.2 idle cores.
   The cause was not traced.
5. **The `53000` came only from 300 to 380 s and after the fault.** The reported examples are from storage nodes, and include the steady neighbors and the runaway of the UUID test, so the viral range's replicas probably saturate
   the nodes that lead its former neighbors. Isolation moves the leadership, but leaves the followers' work there.
6. **Names cost 32 µs more CPU time per operation,** with 3.3 write calls in place of 2.6, because heavy databases spread beyond their cell.
7. **A deletion takes 2.6 s at the median,** and 13,600 of them ran at 87 per second on an idle fleet. Under the load, the store's machines were two thirds busy.

A run was ready after 26 to 52 s, of which 20 s was the wait for placement. The whole took 31 minutes on 894 cores.
