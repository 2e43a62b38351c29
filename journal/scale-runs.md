# Earlier runs of large clusters

These runs precede [replica groups](replica-groups.md). The current figures are in docs/scale.md, and
[scale.md](scale.md) lists the bottlenecks. The first two sections are the newest, and are inherited: they were measured at
commit `540daa6`, by a separate evaluation, once each.

## On 80 storage and 40 query VMs (inherited)

The VMs had four and eight cores, used TLS, and created 1.2 million databases with schemas and rows in 122 s. Their network was a
user-space tunnel, in which a TCP connect took 3 ms when idle and 16 ms at 400,000 operations/s. No answer was wrong.

| Offered/s | Served/s | App mix p50, p99 ms | First query p50, p99 ms | Node CPU per operation |
| --- | --- | --- | --- | --- |
| 100,000 | All | 9, 110 | 32, 367 | 1,166 µs |
| 400,000, first run | 399,100 | 64, 1,180 | 258, 934 | 387 µs |
| 400,000, second run | 399,600 | 63, 1,827 | 252, 1,384 | |
| 200,000, with five viral tenants, a power loss and a failure domain cut off | 199,986 | 22, 293 | 85, 655 | |

- Nearly all timeouts at 400,000/s were in the transactions of three statements, of which 4.5 to 4.8% failed.
- During the run with faults, all 14 checks of `workload verify` passed, and writes stopped for at most 1.8 s. Two viral readers
  reached 20,000/s. A third reached 9,311/s while 6% of its steady neighbors' operations timed out; the cause was not found.
- One hot row took 20,052 updates/s through two query nodes, but only 331/s through 40.
- Inserts with two foreign keys and a secondary index stopped at 10,000 to 14,000/s, although their leader used 1.5 of 4 cores.
- With 5 storage and 3 query VMs at 10,000/s, an operation cost 740 to 760 µs. PostgreSQL with one standby needed 460 to 550 µs, and
  a fifth of the TCP segments.

## On 1,000 machines (inherited)

Each one-core machine ran three storage nodes, 2,898 in all, and about 3% of the machines lacked some links. **29% of the requests
got `57P03`,** also through a query node with all its links, and creation ended near 60,000 databases.

- Two nodes that joined early received replicas of the first ranges. They held 320 and 82 replicas, against a mean of 5, and
  [stalled](overloaded-node.md) after hundreds of removals. One exited; the other stayed up without being live.
- Those two held the majority of three ranges that had never split, and so 24% of the keys. The cluster stayed at 5,102 of 8,192 ranges.
- `status` reported 2% of the ranges as unavailable, which hid the size of the outage. Query nodes logged nothing.
- The storage nodes logged at least 144,000 changes of liveness in about six minutes.

## The fleet

| Cluster | Storage nodes | Query nodes | Generators | Databases | Commit |
| --- | --- | --- | --- | --- | --- |
| Smallest | 5 with 4 cores | 3 with 4 cores | 1 with 8 cores | 30,000, of which 2,250 active | `6d35dec` |
| Small | 10 with 4 cores | 5 with 8 cores | 3 with 8 cores | 100,000, of which 36,000 active | `42153b7` |
| Fleet | 80 with 4 cores | 35 with 4 cores and 5 with 8 | 16 with 8 cores | 1.2 million, of which 36,000 active | `42153b7` |

Each has five failure domains. A generator runs this, with the environment of [workloads.md](../docs/workloads.md#several-machines):

```sh
baltradb workload fleet --databases 1200000 --step setup --setup-concurrency 384
baltradb workload fleet --databases 1200000 --step run --setup-concurrency 512 --connections 5000 \
  --first-query-rate 20 --warmup 8s --duration 20s --rate 25000 --start-at "$start" --output "$index.json"
```

| Cluster | Offered/s | Served/s | p50 ms | p99 ms | First query p99 ms | Node CPU per operation |
| --- | --- | --- | --- | --- | --- | --- |
| Smallest | 6,250 | 6,250 | 12 | 60 | 74 | 910 µs |
| Smallest | 25,000 | 25,000 | 19 | 185 | 367 | 360 µs |
| Smallest | 35,000 | 35,000 | 25 | 950 | 1,190 | 320 µs |
| Small | 15,000 | 15,000 | 16 | 120 | 199 | 970 µs |
| Small | 45,000 | 45,000 | 27 | 504 | 420 | 350 µs |
| Fleet | 100,000 | 100,000 | 11 | 70 | 142 | 1,030 µs |
| Fleet | 400,000 | 376,000 | 81 | timeout | 782 | 465 µs |
| Fleet, with 2,580 migrations/s of two changes each | 100,000 | 100,000 | 20 | 144 | 276 | 1,450 µs |

No run had a wrong answer. The smallest cluster created 1,075 databases per second. CPU per operation falls with load because
messages share system calls; in the fleet, 400,000 operations/s are only about 125 per second on each of 3,200 connections. At
that rate its machines were 84% busy, the nodes used 175 of their 500 cores, and 6% of the operations timed out, nearly all while
waiting for one of a busy database's pooled connections, then limited to 64.

### Schema changes

A change is not broadcast. It costs one catalog reload on each query node that next serves that database from an older version.
With 2,600 migrations/s spread over 400,000 idle databases, 40 query nodes reloaded 26 catalogs in 14 s, or one per 2,800 changes. Busy
databases were not part of that run. A
query node's caches are bounded at about 720 MiB in total. One query node was killed and restarted during that run, which failed 25 of 52,572
migrations.

On four shared cores at commit `2855da9`, with two query nodes, 3,000 operations/s and 25 migrations/s, half of them in busy databases, a
change cost about 0.4 reloads. In three alternating pairs of runs the mix's p99 was 29, 39 and 22 ms without migrations, and 40, 30 and 29 ms with
them, so the noise exceeded the 20% of the target.

### Faults

At commit `42153b7` and 200,000 operations/s for 65 s, one storage node of the fleet lost power. Then the other 15 nodes of its failure
domain were cut off for 15 s.

| Result | Value |
| --- | --- |
| Wrong answers | 0 of 13 million |
| Failed operations | 2,703 timeouts and 11 `40001` (0.02%) |
| p99 by second | 0.9 to 1.5 s before the cut, 2.0 s in its first second, up to 4.1 s around its end |
| Restart of the node, with 45,000 databases | 0.6 s to a passing health check |
| `baltradb range check` of 1.2 million databases afterwards | All replicas identical, in 22 s |

At commit `8becc6e`, 80 storage and 40 query nodes of four cores held 420,000 databases. Within 30 s, one storage node lost power
and restarted, another was cut off from all query nodes for 10 s, a failure domain of 16 nodes was cut off for 10 s, and two nodes were
added. The app mix was not running.

| Workload | Result |
| --- | --- |
| `workload verify`, 72 s through all 40 query nodes | Every check passes, with 131,613 commits. The longest write outage was 1.7 s. |
| One viral tenant that ramps to 20,000 reads/s | Its own range 2.9 s into its traffic; p99 40 ms; 19 of 1,050,846 queries failed, on broken connections |
| Its steady neighbors | p99 68 ms, against 65 ms before; no failure |
| Its runaway neighbor | 998 RU/s on a budget of 1,000 |
| `baltradb range check` afterwards | All replicas identical, in 8 s |

That run was meant to add 400,000 operations/s and four more viral tenants. Its setup reached only 3,500 creations/s and left
databases without their schema, because one query node collapsed under thousands of waiting statements. That collapse was reproduced on one
machine and fixed; the run was not repeated. So **five viral tenants at fleet load, and the fleet's ceiling, are not measured**.

## Thousands of nodes

One-core machines run three storage nodes each, with the machine as their failure domain. Three larger machines run one node each, and
are the join addresses. Query nodes and generators share eight-core machines.

| | 259 machines | 1,000 machines |
| --- | --- | --- |
| Commit | `3d2e21b` | `c47d601`, with `--ranges-per-node 2` |
| Storage nodes, query nodes | 759, 4 | 2,898, 32 |
| All nodes have joined after | 14 s | 90 s; 2,389 after 15 s |
| Balanced after | 46 s | 110 s |
| Ranges; replicas per node | 4,097; 9 to 23 | 8,193; 5 to 9 |
| Idle CPU per node, median and maximum | 1.8%, 3.0% | 2.2%, 2.9% |
| File descriptors per idle node, median | 133 | 85 |
| Packets sent per idle node | 245/s | 407/s |
| Resident memory per node, median | 123 MB | 132 MB |
| Ranges with two replicas on one machine | 0 | Not checked |
| Serving | 60,000 databases at 6,000 operations/s: p50 5 ms, p99 38 ms | Failed |

The idle figures are from the three minutes after forming, while gossip still repeats the joins; those of 1,000 machines are from a
sample of 60. The packets include TCP acknowledgments. An idle cluster sends nothing to the system range.

The 259-machine cluster lost two machines under load, one of them its first node. None of 210,000 operations failed, and the slowest took
1.9 s. About 30 s later, 18 of its ranges still listed fewer than three reachable replicas.

On 1,000 machines, every generator stopped with `57P03` while creating the million databases. The network had cut three machines off from
the query nodes but not from most of their peers, which is the likely cause. Query nodes now [relay](../docs/operations.md#failures) requests in
that case, as in the second fault run above; the run on 1,000 machines was not repeated.

## Cost at moderate load

These runs, and those of the next section, had replica groups.
Six storage VMs of 4 cores and three query VMs of 8, about 3 ms apart through user-space tunnels, with TLS between nodes and none to clients.
Each cell has three runs of `baltradb workload fleet --databases 2000 --active-percent 50 --connections 2500 --duration 8s --rate RATE`.

| Rate | Version | Node CPU per operation, µs | Write calls per operation | Read by key, p50 ms | Read by key, p99 ms |
| --- | --- | --- | --- | --- | --- |
| 7,500/s | `540daa6` | 850, 800, 880 | Not exported | 4.6, 4.7, 5.2 | 11, 19, 22 |
| | Default | 847, 912, 930 | 5.5, 5.3, 5.2 | 5.1, 5.8, 6.4 | 11, 15, 17 |
| | `--minimize-cpus` | 640, 610, 687 | 4.9, 5.0, 4.9 | 7.6, 7.2, 6.0 | 19, 16, 15 |
| 25,000/s | `540daa6` | 410, 389, 440 | Not exported | 7.0, 7.6, 7.7 | 19, 24, 34 |
| | Default | 468, 508, 498 | 3.6, 3.5, 3.3 | 7.1, 8.8, 7.6 | 17, 26, 28 |
| | `--minimize-cpus` | 409, 394, 385 | 3.2, 3.3, 3.0 | 11.7, 10.1, 13.5 | 26, 25, 35 |

The default uses a fifth more CPU time than `540daa6` at 25,000/s, so the target of half that cost is missed, as is that of three write calls.
`--minimize-cpus` lets a node run on one to three processors while its load allows it, which trades latency for CPU time. Waking and parking
threads is about 30% of a query node's profile at such a load.

## 10 storage and 5 query VMs

At commit `61ad02a`, with 150,000 databases and 7,000 connections:

| Offered/s | Failed | App mix p50, p99 ms | First query p50, p99 ms | Node CPU per operation |
| --- | --- | --- | --- | --- |
| 12,500 | 0 | 6, 36 | 28, 49 | 816 µs |
| 25,000 | 0 | 9, 56 | 43, 187 | 542 µs |
| 10,000 for 70 s, with a slow disk and broken links | 0.03% timed out | 6, 938 | 25, 77 | |

## 80 storage and 40 query VMs

The storage nodes have four cores and five failure domains. The query nodes and 16 generators have eight cores. The cluster was balanced within 25 s, at
18 to 21 replicas per node. The commit is `86347a8`; in the rows marked with an asterisk, the query nodes also have the
[fixes for two mutex queues](fleet-timeouts.md#mutex-queues-on-the-query-node). No answer was wrong.
Each generator runs this, with the environment of [workloads.md](../docs/workloads.md#several-machines):

```sh
baltradb workload fleet --databases 1200000 --step setup --setup-concurrency 384
baltradb workload fleet --databases 1200000 --step run --setup-concurrency 512 --first-query-rate 20 --probe-rate 50 \
  --connections 8000 --rate 25000 --warmup 15s --duration 15s --start-at "$start" --output "$index.json"
```

The other rows ran for 10 to 20 s, after a warm-up of 5 to 12 s. A latency cell has p50 and p99 in ms.

| Offered/s | Connections | Failed | Read by key | TCP connect | Transaction block | First query | Node CPU per operation | Write calls per operation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 80,000 | 0 | 11, 63 | 4, 45 | 62, 214 | 39, 137 | 958 µs | 6.5 |
| 100,000, with `--rollout-rate 165` | 80,000 | 0 | 14, 52 | 5, 23 | 75, 252 | 48, 155 | 1,016 µs | 6.4 |
| 250,000 | 160,000 | 0 | 32, 223 | 14, 45 | 157, 1,253 | 123, 375 | 613 µs | |
| 400,000 | 80,000 | 89 timeouts in 8 million | 53, 1,573 | 25, 74 | 242, 2,089 | 209, 477 | 442 µs | 4.3 |
| 400,000 * | 128,000 | 2,461 × `53000` in 6 million | 65, 391 | 32, 151 | 301, 1,565 | 272, 856 | 507 µs | 4.4 |
| 400,000 *, after a restart of the query nodes | 240,000 | 1,390 timeouts and 136 × `53000` in 4 million | 89, 3,342 | 50, 358 | 467, 5,734 | 383, 4,588 | 545 µs | 4.7 |
| 550,000 | 240,000 | 11% | 3,654, 6,128 | 40, 375 | Timeouts | 967, timeouts | | |

- At 400,000/s the nodes use about 30% of their cores, but the tunnels are congested. A read then takes about two TCP connects.
- With 80,000 connections most databases have one or two, so a read's p99 is its wait for a connection that a block holds.
- A step to 400,000/s causes further timeouts in the warm-up: 9 with 128,000 connections, and 1,357 with 80,000.

| Other measurement | Result |
| --- | --- |
| Creation of 1.2 million databases | 131 s. The slowest query node collected most of the 6,144 sessions, and 1,409 steps timed out there and were repeated. |
| Of 400,000 more, with `--setup-concurrency 128` | 32 s |
| Idle CPU per node, over 12 s from 35 s after a load | Storage: median 1.1% of a core, 1.5% at the 90th percentile, and 37% on one node. Query: median 0.6%. |
| Resident memory of five nodes, with 128,000 connections | 1.6 to 1.8 GB per storage node, and 3.2 to 4.1 GB per query node |

After a load, a storage node [compacts its engine](replica-groups.md#idle-cpu) to return deleted space, which probably explains the 37%.

## 453 storage nodes on 158 VMs

This run, at commit `8745bd8`, includes the detection of packet loss. 150 one-core VMs run three storage nodes each, and three four-core VMs one
each. Four query nodes and one generator have eight cores. The commands are those of [the run on 300 VMs](../docs/scale.md#870-storage-nodes-on-300-vms), with 125,000 databases and no backup. Five one-core
VMs cannot reach 72 of the others, nor one query node.

| Measurement | Result |
| --- | --- |
| Time from `init` until no node has over 18 replicas | 45 s, for 2,049 ranges, with 0.63 moves per replica |
| Creation of 125,000 databases | 56 s |
| 7,500 operations/s and 200 first queries/s, for 30 s | 0 of 231,000 failed, and no answer was wrong |
| p50, p99 in ms | App mix: 12, 76. First query: 44, 93. |
| Nodes that were degraded and emptied within 20 minutes | 3, all on one of the five VMs |
| Other nodes that were degraded | 3, briefly while the cluster formed, and one of them as slow. None was emptied. |
