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
