# One command for the real test

## Problem

The one run at full size combined `workload fleet`, five `workload noisy` and a separate generator of first queries by hand. The reports of the app mix were not collected,
every active database had 35 kB, the network's share of the tail was unknown, and the steady tenants fell behind for no known reason.

## Decision

`workload real` schedules the streams of `fleet` and `noisy` on one generator, with common phases. The form for one machine runs the same generator processes and merges the same files as the form for many.

| Question | Choice | Alternative |
| --- | --- | --- |
| Small reports | Histograms by phase only: 80 kB merged, whatever the duration. The failover has two phases, so it needs no timeline. | Histograms by second would take an estimated 1 MB or more for 430 s. |
| Idle neighbors | Generator 0 asks which of the fleet's idle databases share each noisy range, and creates only the missing ones. | Having each noisy test create 5,000 would split a range that already holds thousands. |
| Sizes | Quantiles from a low-discrepancy sequence, with a sigma of 1.5 | With random draws, a run with 45 active databases depends on the size of its busiest one. |
| Steps on the server | The client times each round trip, and the null server gives the same steps without work. | Spans in the server would not exist in 808e25a9, which the generator must measure too. |

**Wrong guess:** that the join waits for storage twice, and the login at its startup message. The null server was then slower than the idle cluster, 12.3 ms against 10.3 ms. With a round trip of 30 ms,
808e25a9 took 0.1 ms for the startup, 31.4 ms for SCRAM and 31.4 ms for the join. The null server now makes those two calls.

## The slowest 1% on one machine

These are single runs with the defaults, on four cores of a machine that ran other tests and compilers. The differences between the commits are within its noise.

| Nodes | First query p99, ms | Over the null server's | Slowest 1%: SCRAM, query, all other steps, ms | CPU per operation, µs |
| --- | --- | --- | --- | --- |
| 808e25a9 | 98 | 1.44 | 56, 38, 19 | 900 |
| 808e25a9, `--nodes-per-database 2` | 104 | 1.14 | 60, 40, 13 | 918 |
| 56f85a04 | 100 | 0.99 | 43, 42, 18 | 1,045 |
| 56f85a04, `--steer` | 66 | 1.08 | 23, 18, 39 | 889 |

Most of the tail is in the two steps that wait for storage. The null server has nearly the same tail, so here it is mostly the wait for a core, and not the cluster's work. The ratio to the null server is the figure to compare on such a machine.

## Why the steady neighbors fell behind

At full size, 43 to 351 of their 500 operations per second had completed when a second was reported (inherited). Each steady database had a pool of two connections for 50 operations per second,
so its queue grows without bound once an operation takes over 40 ms on average. The progress line also counts only what has finished 250 ms after its second.

A nearly idle testbed of 808e25a9 with a round trip of 30 ms reproduces this. The progress lines showed 326 and 93 of 500, and then none. The pools served 306 per second. In the first second the median latency was 283 ms, and the median wait for a connection 187 ms;
two seconds later they were 2,310 and 2,245 ms. So a slow fleet is enough, without any noisy tenant. That the fleet's operations did take over 40 ms is inferred from its first queries' median of 74 ms, and was not measured.

The real test gives them ten connections, the default of node-postgres, and reports the wait for a connection by itself. The same limit applied to the viral tenants: 256 connections carry 20,000 queries per second only below 12.8 ms. They now get 1,000.

## The startup step under load

Single steered runs on five shared cores, without TLS, had a first-query p99 of 47 ms at 1,500 operations/s (1.02 times the null server's), and of 245 ms at 6,000 (4.9 times).
The second was probably short of cores. In its slowest 1%, `startup` took 40 to 51 ms against the null server's 4, although it needs only the query node.
The cause was [the admission queue](query-node-tail.md#new-connections).

## Questions for separate machines

On one machine of 32 cores, nodes, generators and the delaying network share processors, and the null server's tail is nearly the cluster's. That leaves three questions.

1. With TLS, a backup and the fleet's load per node on cores of its own, is a first query's p99 below 50 ms, and how much of it is the network's?
2. Do cells remove the cost of packets, which was half of the machines' CPU time at 808e25a9?
3. Does the setup of realistic sizes settle, on separate disks and with an object store?

Cells are independent, so an eighth of the fleet (10 storage and five query machines) is the smallest cluster with more than one group. The full size follows only to confirm it.

## An eighth of the fleet

One run at 3b01af3c: 10 storage machines of four cores, five query machines of eight, six generators, TLS, and a backup to MinIO on two machines. It had 150,000 databases, 37,500 app-mix operations/s,
and one noisy test (`hot-mixed`) of 20,000/s for 60 s. The network is a user-space tunnel with a least round trip of 3 ms. The hypervisor took 0.5% to 48% of a machine's CPU time (steal) in a sample of 10 s.

| Phase | First query p50, p99 ms | In the noisy range | Null server | CPU µs per operation |
| --- | --- | --- | --- | --- |
| Idle | 25, 99 | 21, 66 | 25, 94 | |
| App mix | 38, 541 | 45, 114 | 32, 457 | 404 |
| Ramp | 34, 586 | 38, 328 | 30, 494 | 349 |
| Noisy | 35, 408 | 46, 105 | 32, 377 | 293 |
| Twice the load | 59, 406 | 165, 481 | 49, 334 | 258 |

- **The machines make the tail.** The null server misses 50 ms on an idle fleet. At the full load, all of the slowest 1% of both series went to one query machine, which had 16% steal. Their bare TCP connects took 56 ms.
- **Packets still cost about as much as the nodes' work.** Query node processes used 1.2 to 1.5 cores, and one machine's tunnel and agent 1.1 more. The nodes made 2.0 write calls per operation.
- **The setup settles,** but loading took 468 s, 700 to 970 CPU seconds per storage node, and 72 to 199 snapshots per node, because each large load isolates its database.
- **The viral tenant fell behind,** with a median of 3.5 s. **A failover had errors:** after two of ten storage nodes were paused, the slowest operation took 9.2 s, and 1.7% failed in 22 s, most with `53000`.

Neither of the last two appeared on one quiet machine of 32 cores, with five storage and two query nodes, a round trip of 10 ms, 19,000 app-mix and 15,000 viral operations/s, and one paused node.

| Read cache | First query p99, ms | Viral p50, ms | Failover: slowest first query, ms | Slowest app-mix operation, ms | CPU µs |
| --- | --- | --- | --- | --- | --- |
| `never` | 39, 65, 39 | 40, 39, 39 | 1,376, 1,262, 1,253 | 2,032, 2,949, 2,114 | 225, 205, 208 |
| `auto` | 49, 67, 36 | 44, 39, 40 | 1,212, 1,294, 1,319 | 1,966, 3,228, 2,179 | 264, 208, 213 |

The viral median there is four round trips. A pool of 1,000 connections carries 20,000 queries/s only below 50 ms, and an app-mix read on the separate machines took 16 ms, so that pool was probably the limit.
**Wrong guess** about the failover: that query nodes reload all cached copies at once. They load two at a time.

A second run at that size asks whether the changes to the overload gate, connection admission and request pacing remove the failover's errors, and so whether a full-size run can pass.
At 38081664 it never got past its setup, which exposed [a backup lag of 885 s](bugs/urgent-uploads-limit-batches.md). The first run did not record its lag. A third run asks the same question, and whether that fix holds.

## The third run, and why the full size did not follow

At c336e60c, on other machines of the same sizes, with the noisy test `reads`. The least round trip was 2 ms, and two storage machines had 17% and 41% steal. docs/performance.md has its table.

- The setup took 209 to 261 s. The backup's lag still reached 22 to 60 s on each node, with up to 13,581 pending databases, and was gone after the setup. Under the traffic and the failover it reached 5 to 26 s. That metric includes held commits.
- The failover's slowest operation took 3.9 s in place of 9.2 s, and 0.02% failed in place of 1.7%. The machines differed too, so this does not isolate the change to the overload gate.
- **One query machine made the tail:** all of the slowest 1% of first queries, and of the null server's, went to the machine that served the viral tenant. `--steer` keeps that tenant's 20,000 queries/s on one node, where the
  generated HAProxy configuration would spread them. Bare TCP connects to it took 30 ms, so its tunnel is the suspect. The generator should imitate the balancer before the next run.
- The viral tenant's median was 403 ms before the failover and 14 ms after it. The machine with 41% steal was one of the two that were paused. Whether it held up that tenant was not traced.

The run misses the first-query targets in absolute terms, against the null server and against the idle fleet, and misses the CPU target. Cells are independent, so eight times as many would not pass either, and the full fleet was not started.

## The question for 1,000 machines

One machine has shown flat background work from 30 to 100 storage processes, and cannot run 3,000. Do 2,913 storage nodes on 1,000 machines, 3% of them with broken links, form a cluster, take a million databases and serve 99.99%?
The limits that are in doubt (gossip of joins, the manifest registry, the layout) depend on the number of nodes, so no smaller cluster answers it. The results go to [scale runs](scale-runs.md).
No cluster above 500 machines was available, so the run asks the same of 500 machines and 1,413 storage nodes. The result at 1,000 stays unknown.

## The final comparison on one machine

docs/performance.md has the table. Against 808e25a9 the median CPU time fell from 340 to 296 µs, and the first query's p99 did not measurably change. The viral p99 was 103 to 170 ms in three of six runs, where the release had at most 74 ms.
That cost was not profiled or weighed. The runs began while the setup's isolated databases were still merging, and the host delayed the processors by 2 to 99 s per run.
