# Benchmarks of release 0.2

These are all runs behind the figures that releases 0.2 and 0.3 published. [Performance](../docs/performance.md) has the latest figures.

Later versions are measured against the **baseline**: commit
`db0e88d12e0503f2014fcd88070cadc87349ffad`.

Unless a section says otherwise, the machine is a 32-core AMD EPYC virtual machine that runs nothing else, on a shared host.
The two commits ran alternately, three times each, and a cell gives all three runs or their range. Waking an idle core
costs 20 to 50 µs on this machine and a socket write about 10 µs, which dominates both systems at low load. The peer is
PostgreSQL 17.10 with two standbys under quorum commit, on the same cores, with the CPU time of all three servers counted.
[workloads.md](../docs/reference/workloads.md) describes the generators; they found no wrong answer in any run.

Figures for 1.2 million databases on 120 machines are in [scale.md](../docs/scale.md), and failover times in
[guarantees.md](../docs/reference/guarantees.md).

## Cost of the correctness fixes

The other sections measured earlier commits. This table compares `b39b07c` with `b8828e1`, with the three runs in order.

| | `b8828e1` | `b39b07c` |
| --- | --- | --- |
| App mix, CPU per operation in µs | 144, 149, 175 | 170, 163, 172 |
| Update by key, CPU per operation in µs | 129, 126, 139 | 124, 145, 147 |
| TPC-B-like transactions per second | 5,297, 5,366, 4,548 | 4,435, 3,495, 3,573 |
| One row at 10,000 updates per second, p99 of the worst second in ms; separate runs, of `d6a951e` | 6.4, 6.1, 15.7 | 24.8, 7.2, 26.0 |
| App mix beside a killed storage node, p99 of the worst second in ms; separate runs, of `fa731f8` | 102, 32, 307 | 217, 166, 494 |

The ranges overlap except for the TPC-B-like transactions, whose median is 33% lower. The failover's median is 115 ms higher.

```sh
SYSTEMS=baltradb ROUNDS=1 DURATION=8 CLIENTS=64 scripts/compare.sh app-mix update tpcb
NOISY_ARGUMENTS='--modes hot-row --idle 200 --viral-rate 10000 --quiet 1s --ramp 2s --hold 6s' scripts/failover.sh noisy none
DATABASES=2000 scripts/failover.sh fleet kill
```

## The noisy test

Idle and 10 steady databases share a range with a runaway, and with a viral database that ramps to 20,000 operations/s in 2 s and holds that for 3 s.
A first query connects to an idle database, authenticates with SCRAM and runs a join, 200 times per second. The first four rows have 5,000 idle
databases, and the others 1,000. An insert has a UUID key, two foreign keys and three indexes. The timeout is 1 s, and only `fd4a195` makes a backup.

```sh
scripts/isolation.sh noisy step large-budget 50-runaways five-viral    # SERVER names another commit's binary
SERVER=postgresql POSTGRES_IDLE_DATABASES=50 SERVER_CPUS=0-6 CLIENT_CPUS=7-10 scripts/isolation.sh noisy step 50-runaways five-viral
```

This is the *fleet shape*: 40 query nodes are 3 ms from six storage nodes, and share one machine with the generator. PostgreSQL has seven cores and no network delay; up
to three of its benchmarks shared a disk. It alternated with the baseline on a second such machine, which occasionally ran builds. A test suite ran there during
PostgreSQL's third runs of this and the next section, and the baseline's third on loopback.

| First query's p99, ms | PostgreSQL | Baseline | `540daa6` | `fd4a195` |
| --- | --- | --- | --- | --- |
| Quiet | 28, 33, 26 | 35, 34, 35 | 18, 13, 13 | 13, 12, 12 |
| Viral reads | 190, 303, 154 | 52, 59, 46 | 34, 25, 22 | 36, 23, 19 |
| Viral inserts | 266, 309, 206 | 42, 50, 109 | 33, 24, 24 | 20, 19, 18 |
| One hot row | 918; 602; 1,130 | 39, 40, 94 | 32, 24, 36 | 21, 19, 18 |
| Inserts, as a step | 175, 101, 971 | 51, 58, 53 | 32, 29, 32 | 29, 23, 22 |
| Inserts; the runaway has the viral budget | | 75, 52, 50 | 23, 27, 26 | 28, 25, 25 |
| Inserts; 50 runaways | 2,007; 2,007; 2,007 | 258, 195, 186 | 131, 137, 127 | 87, 109, 105 |
| Five viral readers | 2,007; 2,007; 2,007 | 112, 85, 104 | 87, 81, 88 | 61, 63, 65 |
| Five viral writers | 1,999; 1,999; 1,901 | 167, 168, 168 | 163, 268, 62 | 47, 54, 50 |

**Every row misses the targets of 4 ms when quiet and 6 ms otherwise.** Two round trips to storage and the client's PBKDF2 take 7 ms, and the quiet median is 10.
[The journal](first-query.md) has the steps.

| Steady databases' p99, ms | PostgreSQL | Baseline | `540daa6` | `fd4a195` |
| --- | --- | --- | --- | --- |
| Quiet | 10, 13, 10 | 44, 46, 44 | 22, 20, 21 | 21, 20, 20 |
| Viral reads | 21, 16, 45 | 45, 47, 43 | 25, 23, 24 | 24, 23, 23 |
| Viral inserts | 59, 67, 60 | 50, 56, 131 | 28, 25, 26 | 28, 26, 24 |
| One hot row | 30, 35, 40 | 41, 41, 77 | 25, 24, 25 | 24, 23, 23 |
| Inserts, as a step | 66, 46, 53 | 71, 61, 54 | 30, 28, 29 | 31, 28, 25 |
| Inserts; the runaway has the viral budget | | 84, 51, 49 | 27, 28, 27 | 28, 26, 29 |
| Inserts; 50 runaways | 1,868; 1,032; 297 | 1,130; 1,081; 1,081 | 502, 762, 561 | 342, 627, 717 |
| Five viral readers | 408, 102, 196 | 315, 120, 138 | 145, 114, 99 | 102, 113, 146 |
| Five viral writers | 305, 422, 313 | 623, 467, 231 | 223, 285, 119 | 79, 83, 90 |

That p99 is a transaction of five round trips. The target of 1.25 times the quiet one is met beside reads and the hot row. It is **missed beside inserts, at 1.2 to 1.5**, and in
the last three rows. On `fd4a195`, no first query or steady operation failed.

| Viral p99 in ms, or the share served if below 99.9% | PostgreSQL | Baseline | `540daa6` | `fd4a195` |
| --- | --- | --- | --- | --- |
| Viral reads | 21, 6.1, 51 | 36, 36, 34 | 19, 13, 15 | 20, 21, 20 |
| Viral inserts | 31%, 29%, 28% | 614, 774, 88% | 88%, 97%, 85% | 40, 23, 25 |
| One hot row | 1%, 1%, 1% | 24%, 23%, 20% | 4%, 4%, 2% | 18, 18, 17 |
| Inserts, as a step | 33%, 34%, 27% | 99%, 983, 684 | 93%, 91%, 96% | 48, 37, 35 |
| Inserts; the runaway has the viral budget | | 1,016; 918; 713 | 96%, 93%, 87% | 27, 43, 28 |
| Inserts; 50 runaways | 12%, 9%, 0% | 81%, 87%, 96% | 63%, 80%, 72% | 141, 266, 401 |
| Five viral readers | 81%, 81%, 54% | 86%, 99.8%, 578 | 422, 356, 295 | 189, 346, 253 |
| Five viral writers | 8%, 7%, 7% | 50%, 54%, 54% | 61%, 58%, 63% | 79%, 73%, 77% |

**Every row misses the p99 of 10 ms**, and five writers are not all served.

- A write takes two round trips, and the [event loop](../docs/internals/architecture.md#the-event-loop) adds 1 to 2 ms.
- A viral read's median is 9.7 ms, against 4.7 at `540daa6`, because a busy leader [batches its confirmations](../docs/internals/replication.md#reads).
- The last three rows overload the machine, on which each node assumes four cores of its own. The nodes use 15 to 22 cores, beside the generator and the network's threads.
  The 50 runaways are still within their bursts.

The next table also has `scripts/isolation.sh over-budget charge`, for which the three commits ran at the same time. PostgreSQL has neither ranges nor budgets.

| | Baseline | `540daa6` | `fd4a195` | Target |
| --- | --- | --- | --- | --- |
| Seconds of viral traffic until its database has its own range, in all rows above | 1.4–2.8 | 1.2–2.1 | 1.1–2.1 | 3 |
| RU/s of the runaway, which gets `53400` | 1,010; 1,010; 1,069 | 912; 996; 1,033 | 824, 950, 814 | 1,000 |
| Pages of three queries that complete at three times the budget, of those that it pays for | 18%, 20%, 17% | 55%, 54%, 52% | 101%, 101%, 100% | 80% |
| CPU time above the quiet cluster's ÷ charge, `queries` | 1.3, 1.0, 1.3 | 1.4, 0.9, 1.2 | 0.7, 0.5, 0.7 | 1.5 |
| CPU time above the quiet cluster's ÷ charge, `cross-join` | 1.0, 0.7, 0.9 | 1.2, 0.9, 1.1 | 0.4, 0.2, 0.3 | 1.5 |
| CPU time above the quiet cluster's ÷ charge, `huge-sort` | 1.0, 0.8, 1.0 | 1.1, 0.9, 1.1 | 0.9, 0.7, 1.0 | 1.5 |
| CPU time above the quiet cluster's ÷ charge, `long-calls` | 0.8, 0.7, 0.8 | 32, 27, 30 | 1.2, 1.0, 1.2 | 1.5 |

A page costs 4.8 RU on `fd4a195` and about 20 on the older commits, which therefore had `EXTRA_ARGUMENTS="--overload-rate 1600"`.
**The cross join is charged more than twice its CPU time**, by a cost model that does not depend on the load.
[Request units](#request-units) has the charges of further runaways.

### On loopback

Three storage and two query nodes, with two processors each, share seven cores. The runs of `fd4a195` shared the machine with those of [the kinds of runaway](#kinds-of-runaway),
and the others with lighter or PostgreSQL benchmarks.

```sh
SHAPE=loopback SERVER_CPUS=0-6 CLIENT_CPUS=7-10 scripts/isolation.sh noisy
```

| p99, ms | Phase | Baseline | `540daa6` | `fd4a195` |
| --- | --- | --- | --- | --- |
| First query | Quiet | 4.8, 10, 12 | 5.3, 6.0, 5.4 | 6.3, 5.6, 5.2 |
| | Viral reads | 25, 42, 46 | 6.0, 6.8, 8.2 | 11, 6.3, 7.2 |
| | Viral inserts | 34, 36, 97 | 9.5, 11, 9.8 | 35, 24, 17 |
| | One hot row | 13, 42, 43 | 4.7, 11, 10 | 16, 10, 11 |
| Steady databases | Quiet | 3.6, 7.8, 7.9 | 4.0, 4.6, 4.2 | 4.4, 4.8, 4.0 |
| | Viral reads | 19, 27, 42 | 4.4, 4.9, 5.9 | 7.2, 4.7, 5.2 |
| | Viral inserts | 22, 22, 84 | 8.0, 9.2, 9.0 | 35, 19, 15 |
| | One hot row | 6.7, 24, 34 | 3.7, 6.2, 6.7 | 12, 6.7, 9.4 |
| Viral database | Viral reads | 12, 23, 41 | 2.9, 3.1, 4.6 | 6.0, 3.3, 2.9 |
| | Viral inserts | 198, 98%, 81% | 116, 510, 733 | 39, 31, 28 |
| | One hot row | 9.2, 19, 133 | 5.3, 7.3, 11 | 24, 13, 11 |

**Only the viral reads meet their target in every run.** A server that does no work has a [quiet p99 of 3 to 5 ms](first-query.md#the-floor-on-one-machine) on such machines.
Beside viral writes, the neighbors are **slower than at `540daa6`**, which could not keep up with the inserts. On an [otherwise idle machine](isolation.md#two-regressions-measured-again-on-an-otherwise-idle-machine),
a clear difference remains only beside the hot row: 10 to 13 ms against 5 to 6. That phase was not traced.

### Across machines, with TLS

Three storage VMs of four cores, a query VM of eight and the generator's VM are about 3 ms apart. PostgreSQL's primary runs on the query VM, and its standbys on storage VMs; it has
20 idle databases and 128 viral connections. Every connection uses TLS, and there is no backup.

```sh
baltradb workload noisy --idle 1000 --first-query-rate 100 --runaway-rows 2000 --warmup 2s --quiet 6s --ramp 2s --hold 4s \
  --timeout 1s --viral-connections 400 --modes reads,uuid-inserts --admin-url URL --sql-addr ADDRESS --tls-ca-file FILE
```

| First query's p99, ms | PostgreSQL | Baseline | `540daa6` | `a6c034a` | Ratio of the medians (target 0.25) |
| --- | --- | --- | --- | --- | --- |
| Quiet | 70, 47, 59 | 89, 98, 112 | 35, 60, 46 | 50, 59, 44 | **0.84** |
| Viral reads | 113, 102, 97 | 109, 122, 132 | 73, 78, 98 | 73, 76, 75 | **0.74** |
| Viral inserts | 153, 178, 154 | 173, 153, 71 | 164, 71, 103 | 70, 82, 86 | **0.53** |

TCP, TLS, SCRAM and the query take seven round trips to the client on either system, and baltradb adds two to storage. In the third quiet run, the medians of the
login and the join were 21 and 5.5 ms, and PostgreSQL's 29 and 5.6.

### Faults

A fault strikes at 20,000 upserts/s of one row, on each of [three clusters of VMs](#separate-machines) at `13980ca`. The leader is that of the row's range, and the query node is the one that
executes the row's statements. A pause lasts 5 s, and a slow disk has 20 operations/s for 11 s. Every count was exact, and no operation of a steady database failed.

```sh
baltradb workload noisy --idle 20 --steady 2 --runaways 0 --quiet 0s --ramp 2s --hold 10s --timeout 4s --viral-connections 1600 --modes hot-upsert
scripts/isolation.sh kill pause kill-query pause-query    # those faults on one machine
```

| Fault | Longest wait, ms | Target | Errors |
| --- | --- | --- | --- |
| The leader is killed | 133, 125, 155 | 500 | None |
| The leader is paused | 1,204; 1,212; 1,253 | 1,500 | None |
| The leader's disk is slow, with `--hold 17s` | 1,139; 1,753 | 3,000 | None |
| A follower's disk is slow | 103 | | None |
| The query node is killed | 63; 1,294; 1,311 | 1,500 | One on each of its own 80 connections |
| The query node is paused | 1,343; 1,376; 1,368 | 1,500 | The same |

For a query node, a cell is the worst second's p99, which leaves out those connections. The wait is the lease of the row's lock, if the node held it. A neighbor shares the failover time
whenever the node also leads its range. [Earlier runs](past-benchmarks.md#faults-under-mixed-writes) compare with `540daa6`.

In the fleet shape, the script gave the following in ms. The older commits cannot serve that row's rate, and had `EXTRA_ARGUMENTS="--viral-rate 100"`. Two to four clusters ran
at a time. PostgreSQL has no automatic failover.

| Fault | Measure | Baseline | `540daa6` | `fd4a195` |
| --- | --- | --- | --- | --- |
| `kill` | Longest viral wait | 2,916; 1,925; 1,982 | 2,949; 2,769; 2,089 | 165, 133, 175 |
| `pause` | First query's p99 | 1,679; 1,745; 1,696 | 1,663; 1,827; 1,679 | 1,401; 1,286; 1,319 |
| | Longest viral wait | 1,966; 2,933; 2,884 | 2,834; 2,261; 2,736 | 114, 158, 115 |
| `kill-query` | Viral p99.9 | Failures | Failures | 1,286; 1,303; 1,311 |
| `pause-query` | Viral p99.9 | Failures | Failures | 1,384; 1,368; 1,425 |

On `fd4a195`, the paused node led the neighbors' range and apparently no longer the viral one. On the older commits, 1.3 to 2% of the operations failed after a query node's fault, about that node's share, which hides
the others' wait.

### Kinds of runaway

[Each kind](../docs/reference/workloads.md#noisy) runs for 2 s, which includes its burst, in turn on one cluster. With only two query nodes, every neighbor shares its node with the runaway.
A cell is the first query's p99 in ms, except in the last column.

```sh
SHAPE=loopback SERVER_CPUS=0-6 CLIENT_CPUS=7-9 scripts/isolation.sh kinds kinds-large-budget
```

The two older commits ran on three 8-core VMs, together with the generator, with 14 GB of address space per process. From `huge-output` on, they had failures that lasted into later
phases. No operation of a neighbor failed on `fd4a195`. PostgreSQL did not run `huge-plan`, because nothing limits its memory.

| Kind | PostgreSQL | Baseline | `540daa6` | `fd4a195` | With the large budget | Steady databases' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 15, 48, 35 | 7.4, 5.4, 6.6 | 9.8, 4.7, 5.7 | 6.0, 6.1, 5.9 | 7.8, 7.6, 6.1 | 5.6, 5.5, 4.9 |
| `queries` | 28, 40, 68 | 14, 9.5, 17 | 14, 7.3, 8.0 | 6.5, 7.7, 8.2 | 10, 7.4, 6.7 | 4.2, 4.2, 4.7 |
| `scan` | 20, 28, 40 | 30, 21, 42 | 14, 7.8, 10 | 7.4, 10, 6.0 | 7.8, 6.5, 5.8 | 5.7, 5.8, 5.2 |
| `cross-join` | 32, 69, 48 | 10, 7.4, 8.8 | 8.2, 5.7, 7.1 | 6.3, 7.4, 5.4 | 7.7, 7.8, 5.5 | 5.6, 5.2, 4.5 |
| `recursive-cte` | 50, 50, 61 | 19, 14, 17 | 10, 5.2, 6.1 | 7.7, 7.0, 6.5 | 9.2, 6.7, 6.1 | 5.9, 5.2, 4.7 |
| `plpgsql-loop` | 43, 42, 93 | 15, 7.5, 9.5 | 8.6, 6.3, 5.1 | 9.5, 6.0, 5.9 | 7.4, 6.2, 6.5 | 6.8, 4.9, 5.4 |
| `huge-sort` | 36, 37, 45 | 31, 18, 21 | 13, 6.8, 7.4 | 9.4, 7.9, 6.9 | 11, 8.6, 8.3 | 8.9, 6.6, 5.6 |
| `huge-string` | 77, 46, 109 | 1,004; 319; 586 | 12, 7.0, 6.7 | 13, 20, 23 | 16, 19, 12 | 8.4, 14, 12 |
| `regex` | 169, 249, 77 | 13, 6.1, 8.2 | 15, 5.6, 5.9 | 9.8, 7.1, 7.0 | 7.4, 7.9, 7.7 | 6.9, 6.1, 5.4 |
| `long-calls` | 189, 194, 93 | 49, 93, 59 | 68, 98, 58 | 17, 11, 11 | 16, 9.7, 15 | 12, 9.0, 7.9 |
| `huge-output` | 45, 44, 76 | 1,065; 330; 672 | 1,065; 1,065; 1,057 | 24, 11, 14 | 14, 51, 12 | 12, 8.1, 11 |
| `huge-parse` | 1,171; 522; 758 | 1,196; 1,004; 73 | 1,253; 1,237; 1,221 | 22, 19, 21 | 23, 21, 23 | 15, 16, 15 |
| `huge-plan` | | 1,393; 1,004; 178 | 1,253; 1,303; 1,237 | 17, 18, 8.1 | 14, 9.3, 16 | 8.3, 8.0, 5.8 |
| `deep-recursion` | 1,204; 549; 774 | 1,630; 1,081; 247 | 1,401; 1,393; 1,327 | 17, 15, 27 | 34, 48, 47 | 14, 16, 18 |
| `connection-storm` | 664, 80, 358 | 1,614; 58; 1,004 | 1,466; 1,409; 1,114 | 19, 12, 14 | 16, 10, 10 | 13, 6.4, 6.1 |
| `prepared-statements` | 283, 436, 140 | 1,622; 36; 1,130 | 1,188; 279; 905 | 7.7, 9.3, 30 | 18, 9.4, 7.6 | 6.2, 4.8, 14 |
| `unread-results` | 218, 161, 184 | 1,581; 471; 58 | 219, 8.1, 7.6 | 31, 6.6, 5.8 | 10, 5.2, 6.1 | 11, 4.8, 4.3 |
| `abandoned-transaction` | 70, 110, 93 | 1,425; 4.8; 14 | 25, 6.1, 5.1 | 6.7, 5.5, 6.0 | 6.4, 6.3, 4.7 | 5.5, 4.7, 4.5 |
| `retry-loop` | 1,540; 1,540; 1,540 | 1,516; 123; 116 | 27, 18, 13 | 8.1, 8.1, 7.8 | 10, 7.6, 5.3 | 6.1, 6.8, 6.6 |
| `full-storage` | 795, 729, 856 | 1,532; 20; 67 | 13, 11, 9.7 | 9.5, 7.6, 7.1 | 12, 8.7, 5.7 | 7.3, 5.7, 5.1 |
| `ddl-flood` | 34, 26, 155 | 1,155; 13; 1,004 | 8.1, 8.8, 5.2 | 14, 8.8, 5.4 | 8.8, 8.0, 5.4 | 7.5, 5.8, 4.5 |
| `write-flood` | 40, 25, 87 | 102, 48, 766 | 24, 15, 18 | 11, 8.2, 9.3 | 12, 9.6, 8.3 | 8.5, 7.6, 9.4 |
| `bulk-load` | 28, 25, 29 | 48, 33, 36 | 12, 14, 20 | 13, 9.3, 12 | 18, 8.4, 9.2 | 12, 10, 10 |

**Almost every row misses the target of 6 ms**, which is the quiet figure. [Execution traces](isolation.md#work-that-bypassed-the-slots) show two causes of the larger misses:

- Beside `huge-parse`, `long-calls` and `huge-output`, the runaway holds one processor for up to 29 ms without a step, and the garbage collector can take the other.
- Beside a write flood or a bulk load, each memtable write takes 2 to 10 ms, while flushes and syncs occupy the storage node's other processor.

### Overload

300 pools that reconnect after errors use one query node through TLS, on five cores of a busy machine. [The journal](stable-overload.md) has the single runs.

```sh
baltradb workload overload --timeout 2s --rate 5000 --spike-rate 54000
baltradb workload overload --timeout 2s --rate 4000 --scenario connection-per-query --storm-source 127.0.0.2
```

| Measure | Target | Result |
| --- | --- | --- |
| Goodput in the spike, on one core | 80% of the capacity | 56; 62; 70%: **missed** |
| The same on two cores, where the spike is 1.7 times the capacity | 80% | 89%, in one run |
| Neighbors' errors in a storm from another address | None | None, in three runs each at 1,500 and 4,000 connections/s |
| Their p99 in those runs | Twice the quiet one | 16; 28; 19 ms and 14; 81; 97 ms, against 5.5 to 9.5: **missed** |

100 databases with 16 connections each saturate one node of one processor, and get `53000` for the excess. A light database reads a row 100
times per second, and all of its reads succeeded. Three runs of `8167380`, whose query node refused after 50 ms and not 500 ms, with all nodes and the generator on six reserved cores of a busy machine:

```sh
go test ./test/containment -run '^$' -bench Overload -benchtime 1x
```

| Saturated node | Offered per second | Completed per second | Light database's p50, ms | Its p99, ms |
| --- | --- | --- | --- | --- |
| Query | 2,000 | 1,988; 1,999; 1,940 | 2.2; 1.7; 2.2 | 27; 20; 22 |
| | 6,000 | 2,056; 3,184; 2,010 | 3.6; 2.4; 3.6 | 41; 37; 53 |
| | 12,000 | 1,961; 2,332; 1,601 | 3.9; 2.9; 4.2 | 75; 45; 57 |
| Storage | 10,000 | 10,000; 10,000; 9,916 | 1.4; 1.1; 1.2 | 22; 15; 31 |
| | 20,000 | 9,873; 11,648; 11,577 | 2.7; 2.5; 2.5 | 24; 15; 17 |
| | 40,000 | 7,930; 8,544; 11,072 | 3.4; 3.2; 2.7 | 63; 17; 17 |

A refusal costs a read and a write of a socket, so the highest load completes up to 27% less than the middle one
([journal](overload-gate.md#throughput-beyond-saturation)).

## One viral database

Its statements arrive through the 40 query nodes of [the fleet shape](#the-noisy-test), on 1,000 or 1,600 connections. The rate ramps up in 2 s and holds for 2 or 3 s, so each run includes the
database's split and move. PostgreSQL has seven cores, no network delay, and 32 connections for a hot row or else 128. Every count was exact.

```sh
scripts/isolation.sh hot inserts reads overload
```

A cell is the p99 in ms, or the share that was served within the timeout of 1 s if that is below 99.9%. The target is 30 ms.

| Offered per second | PostgreSQL | Baseline | `540daa6` | `fd4a195` | Its p50 |
| --- | --- | --- | --- | --- | --- |
| 20,000 updates of one row | 5%, 4%, 4% | 23%, 26%, 25% | 3%, 3%, 4% | 23, 35, 25 | 9.5, 10, 9.7 |
| As upserts | 5%, 4%, 4% | 25%, 26%, 26% | 4%, 2%, 6% | 41, 47, 51 | 14, 14, 14 |
| With a `CHECK` | 4%, 4%, 3% | 23%, 25%, 25% | 7%, 3%, 3% | 44, 52, 37 | 14, 14, 14 |
| With a trigger | 5%, 3%, 3% | 24%, 25%, 25% | 5%, 3%, 3% | 48, 44, 34 | 15, 15, 15 |
| 40,000 inserts | 33%, 37%, 25% | 55%, 50%, 45% | 49%, 52%, 55% | 164, 89, 98 | 52, 21, 20 |
| 100,000 reads | 11, 39, 537 | 93%, 387, 344 | 41, 57, 39 | 62, 94, 119 | 17, 14, 76 |

`fd4a195` serves every rate, and **misses the p99 in all but two runs of plain updates**.

- Upserts, checks and triggers take three round trips, and wait for the previous [batch](hot-row-forwarding.md). At `2334df2`, their p99 was 18 to 27 ms in every second after
  [the split and the move](handovers.md).
- 40,000 inserts/s is the capacity of a leader with four processors. See [the profile](parallel-inserts.md#the-serial-stages-at-40000s).
- The p99 of 100,000 reads/s is **above that of `540daa6`** in these runs, and [not in others](isolation.md#two-regressions-measured-again-on-an-otherwise-idle-machine). The nodes use 14 to 15 cores,
  and half of a query node's time is system calls and scheduling.

In `overload`, a row with a `CHECK` is offered 30,000, 120,000 and again 30,000 updates/s, for 2 s each. It served 65 to 70% of the second phase, and 99.3 to 100% of the
third, whose median was 0.5 s while the backlog drained.

### Separate machines

Three clusters ran `13980ca` once each, and a cell has all three. Each had 3 storage VMs of eight cores, 20 query VMs of four and a generator of eight, with TLS and a
backup on the storage nodes' disks. A round trip took at least 3 ms, through tunnels that use the VMs' cores, and the VMs' speeds differ. Every count was exact.

```sh
NOISY="baltradb workload noisy --idle 20 --steady 2 --runaways 0 --quiet 0s --timeout 2s"    # with --admin-url and --sql-addr of all query nodes
$NOISY --viral-connections 1600 --ramp 4s --hold 6s --modes hot-row,hot-upsert,hot-check,hot-trigger
$NOISY --viral-connections 2400 --ramp 10s --hold 35s --modes uuid-inserts --viral-rate 30000
$NOISY --viral-connections 2400 --ramp 4s --hold 10s --modes uuid-inserts --viral-rate 40000
$NOISY --viral-connections 1600 --ramp 2s --hold 8s --modes reads --viral-rate 33334 --viral-database "$name" --start-at "$start"    # on three generators
```

| Offered per second | Served | p50, ms | p99, ms (target 30) |
| --- | --- | --- | --- |
| 20,000 updates of one row | All | 20, 11, 14 | **54**, 24, 28 |
| As upserts | All | 29, 15, 16 | **68, 39, 36** |
| With a `CHECK` | All | 26, 16, 18 | **63, 38, 49** |
| With a trigger | All | 26, 14, 18 | **72, 38, 53** |
| 30,000 inserts, up to 304 MiB | All | 20, 22, 32 | **52, 60, 78** |
| 40,000 inserts | All, with a **growing backlog** in two runs | 586, 29, 668 | **1,507, 158, 1,163** |
| 100,000 reads; the slowest generator | All | 10, 12, 13 | 27, **44, 34** |

- 40,000 inserts/s is about [a leader's capacity](parallel-inserts.md#the-serial-stages-at-40000s), which falls as the table grows.
- These rates need a database that is [one range](../docs/operations/placement.md). One that was split by size before it went viral commits in two phases, and
  [is several times slower](parallel-inserts.md#a-split-by-size).

The next table offers about twice the capacity for 5 s, and then half of it, with `--ramp 1s --hold 4s --overload 5s --timeout 1s --viral-connections 2400`. The throughput
counts the operations of those 5 s over 6 s, because each may wait for the timeout.

| Mode | `--overload-rate`, `--viral-rate` | Served per second in overload | p99 of the third second after it, ms | Of the fourth |
| --- | --- | --- | --- | --- |
| `hot-upsert` | 100,000, 22,000 | 46,100; 50,400; 49,800 | 48, 40, 47 | 49, 39, 34 |
| `uuid-inserts` | 80,000, 20,000 | 44,600; 48,300; 36,300 | 81, 64, 276 | 37, 25, 48 |

## Transactions

`baltradb workload contention` runs 17 patterns of ORMs [without retries](../docs/reference/workloads.md), and compares what was acknowledged with what is
stored. The target is no failure at `COMMIT`, and 0.5% at statements. This table has 32 clients, one query node and three runs of 3 s on 16
cores. A cell gives commits per second, then the failed blocks. `540daa6` is from an earlier run.

```sh
baltradb testbed --query-nodes 1 --storage-nodes 3 --round-trip 0s baltradb workload contention --clients 32 --duration 3s
```

| Pattern | `540daa6` | `8d16732` |
| --- | --- | --- |
| `payload` | 36, 35, 33; 48–53% at `COMMIT` | 74, 80, 85; none |
| `strapi` | 30, 28, 28; 52–58% at `COMMIT` | 51, 55, 48; 1 of 556 at a statement, **0.53% of its run** |
| `max-position` | 381, 406, 389; 13–15% at `COMMIT` | 780, 786, 890; none |
| `disjoint-rows` | 359, 335, 352; 14–15% at `COMMIT` | 2,482, 2,349, 2,423; none |
| `checkout` | 390, 477, 417; 13–15% at a statement | 242, 251, 281; none |
| `find-or-create` | 5,679, 5,601, 5,471; none | 4,549, 4,368, 4,935; none |
| `insert-counter` | 3,374, 3,275, 3,331; none | 4,282, 3,920, 4,208; none |
| `read-modify-write` | 1,389, 1,392, 1,295; none | 1,048, 1,050, 1,267; none |

The next table has all patterns with `--clients 2,8,32 --duration 2s`, in one run each on six cores of a busy machine, at `13980ca`. Such short
runs mostly measure [admission](../docs/internals/transactions.md#locks), which starts with one block at a time. Many ranges means
`--dev-flag=--max-range-bytes=64KiB` and `--padding-kib 128`.

| `baltradb testbed` | Ranges | Failed operations | Writers' p99 beside idle readers, ms (target 250) | `tpcb` at 32 clients, per second |
| --- | --- | --- | --- | --- |
| One query node, no delay | One | 0 of 91,474 | 8–169 | 3,850 |
| | Many | 0 of 34,820 | 170–189 | 700 |
| 40 query nodes, 3 ms from storage | One | 0 of 26,240 | 173–176 | 1,051 |
| | Many; 32 clients | 0 of 4,022 | 214 | 152 |

At `f4d40d9`, `strapi` failed 0 of 3,332 blocks in 48 runs. At `4495944`, 0 of 19,472 operations failed while the database's leadership
[moved several times a second](lock-handover.md#results).

A contended row passes from block to block at the following cost, if the update is the block's last statement. PostgreSQL has synchronous standbys.
These are counts from the protocols. Each later statement adds a round trip to the client, and in baltradb usually one to storage.

| The block's update | Round trips to the client | To storage | Replications |
| --- | --- | --- | --- |
| Any, in PostgreSQL | 1 | 0 | 1 |
| An increment by primary key that returns no value of the row | 0 | 0 | 0 |
| Another update by primary key that returns none | 1 | 1 | 0 |
| `UPDATE ... RETURNING` | 1 | 1 | 1 |
| Any, in a database of many ranges | 1 | About 4 | 2 |

| Commits per second, 32 clients, `8d16732` | One query node, no delay | 40 query nodes, 3 ms from storage, 8 s |
| --- | --- | --- |
| `insert-counter`: increments of three rows | 4,282, 3,920, 4,208 | 1,204, 1,185, 1,157 |
| `invoice-number`: `UPDATE ... RETURNING` on one row, then an insert | 523, 528, 529 | 113, 110, 105 |

## Efficiency

Three storage nodes and one query node share four cores, and the clients have four others. The settings are the defaults, which include the
continuous backup. The load is closed-loop, and pgbench is at scale 5. The four systems ran in turn, three times, each time on new
clusters. Up to four of these commands ran at a time, on separate cores and one disk. With pgbench and sysbench, the CPU time includes the clients' logins.

```sh
export DURATION=8 ROUNDS=1 SYSTEMS=baltradb    # or postgresql; BALTRADB names another commit's binary, and GENERATOR then the current one
CLIENTS="64 256 1" scripts/compare.sh select-unnamed select-prepared    # PostgreSQL: "64 16 1"
CLIENTS="64 512 1" scripts/compare.sh update                            # PostgreSQL: "64 256 1"
CLIENTS="64 256" DURATION=20 scripts/compare.sh many-tenants
CLIENTS=32 scripts/compare.sh tpcb read-write
```

"Best" is the client count, in parentheses, that gave a system its highest throughput in [a wider search](query-node-hot-path.md#the-app-mix-at-8745bd8-and-9407d36).
A ratio is the median of `c86a208` over PostgreSQL's, and a bold one misses its target. The app mix's clients share 400 connections. The [floor](cpu-profile.md#roofline) is the
client's socket, finding the rows, and inserting them on three replicas.

| CPU per operation, µs | Clients | PostgreSQL | Baseline | `540daa6` | `c86a208` | Floor | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 64 | 148, 136, 133 | 88, 50, 56 | 61, 69, 55 | 66, 66, 64 | 21 | **0.49** | 0.4 |
| | Best | 123, 120, 109 (16) | 67, 41, 36 (256) | 56, 43, 45 (256) | 68, 52, 55 (256) | 21 | **0.46** | 0.4 |
| | 1 | 137, 143, 130 | 539, 279, 283 | 329, 286, 329 | 361, 318, 345 | | 2.52 | |
| Read by key, prepared | 64 | 55, 58, 56 | 62, 51, 51 | 63, 55, 62 | 82, 69, 58 | 21 | **1.23** | 0.7 |
| | Best | 62, 55, 52 (16) | 44, 40, 39 (256) | 63, 51, 46 (256) | 56, 56, 57 (256) | 21 | **1.02** | 0.7 |
| | 1 | 86, 88, 79 | 311, 307, 294 | 301, 291, 299 | 368, 330, 347 | | 4.03 | |
| Update by key | 64 | 301, 330, 249 | 436, 248, 222 | 252, 169, 123 | 144, 151, 131 | 50 | **0.48** | 0.25 |
| | Best | 450, 319, 264 (256) | 225, 225, 165 (512) | 104, 154, 89 (512) | 119, 106, 96 (512) | 50 | **0.33** | 0.25 |
| | 1 | 1,197; 1,175; 1,012 | 2,111; 2,518; 1,792 | 1,137; 1,036; 896 | 1,120; 839; 885 | | 0.75 | |
| App mix, 200 databases | 64 | 327, 335, 303 | 221, 301, 200 | 206, 155, 167 | 225, 195, 187 | 47 | **0.60** | 0.5 |
| | Best | 305, 278, 252 (256) | 201, 165, 185 (256) | 212, 130, 139 (256) | 136, 138, 136 (256) | 47 | 0.49 | 0.5 |
| TPC-B-like | 32 | 1,714; 1,525; 1,491 | 2,450; 2,011; 1,825 | 1,431; 1,033; 862 | 928; 1,018; 916 | | 0.61 | |
| sysbench `oltp_read_write` | 32 | 2,681; 2,439; 2,172 | 38,540; 26,937; 29,118 | 9,738; 11,921; 10,460 | 12,471; 14,392; 11,366 | | 5.11 | |

| Per second | Clients | PostgreSQL | Baseline | `540daa6` | `c86a208` | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 64 | 27,463; 29,722; 30,457 | 28,701; 51,338; 46,781 | 49,479; 44,013; 54,886 | 46,485; 46,427; 48,237 | 1.56 | |
| | Best | 32,563; 33,277; 36,561 (16) | 44,577; 73,257; 82,685 (256) | 61,527; 77,727; 75,256 (256) | 49,307; 62,727; 59,821 (256) | 1.80 | |
| Read by key, prepared | 64 | 72,525; 69,728; 72,481 | 45,379; 56,944; 57,573 | 50,700; 57,543; 51,270 | 39,791; 47,418; 56,512 | 0.65 | |
| | Best | 64,612; 72,839; 76,504 (16) | 72,490; 80,159; 80,903 (256) | 56,205; 68,578; 75,988 (256) | 62,035; 61,280; 59,993 (256) | 0.84 | |
| Update by key | 64 | 9,775; 8,941; 11,646 | 6,930; 11,578; 13,356 | 10,135; 14,335; 19,664 | 17,000; 16,398; 18,875 | 1.74 | |
| | Best | 8,217; 11,255; 13,311 (256) | 15,082; 15,458; 21,357 (512) | 31,551; 21,876; 37,501 (512) | 29,049; 31,557; 35,406 (512) | 2.80 | |
| App mix, 200 databases | 64 | 11,962; 11,765; 12,946 | 14,458; 11,027; 16,300 | 16,610; 22,314; 19,638 | 15,489; 17,574; 18,094 | 1.47 | |
| | Best | 12,721; 14,061; 15,506 (256) | 17,585; 21,499; 19,757 (256) | 17,238; 28,171; 25,487 (256) | 27,512; 27,193; 26,801 (256) | 1.93 | |
| TPC-B-like | 32 | 1,477; 1,640; 1,687 | 1,212; 1,423; 1,575 | 2,185; 3,013; 3,590 | 3,292; 2,981; 3,391 | 2.01 | 2 |
| sysbench `oltp_read_write` | 32 | 1,310; 1,397; 1,784 | 72, 104, 95 | 114, 99, 112 | 93, 80, 100 | 0.07 | |

**The targets for reads and updates are missed, and so is the app mix's at 64 clients.** The app mix at the best count and TPC-B meet theirs by the median, and each misses in one run.
PostgreSQL's app mix took a third less in [runs of 5 s](past-benchmarks.md#efficiency-at-9407d36), against which the ratios would be 0.92 and 0.70.
No operation of `c86a208` failed. A run of `oltp_read_write` had 93 to 104 failures on PostgreSQL, 4,826 to 6,924 on the baseline and 185 to 190 on `540daa6`.

| Median CPU time of `c86a208`, at 64 clients and at the best count | Relative to `540daa6` | Relative to the baseline |
| --- | --- | --- |
| Read by key, unnamed statement | **1.08, 1.22** | **1.18, 1.34** |
| Read by key, prepared | **1.11, 1.10** | **1.35, 1.40** |
| Update by key | 0.85, 1.02 | 0.58, 0.47 |
| App mix | **1.17**, 0.98 | 0.88, 0.74 |

The run with 64 clients is a cluster's first, in which its nodes move their memory to huge pages. [The journal](cpu-profile.md) has later runs, the causes of the growth, and the cost with 2,000 active databases.

What remains, from single profiles of `6ece925` with 64 clients on a busy machine:

| Percent of all nodes' CPU time | Read by key | Update by key | App mix | TPC-B-like |
| --- | --- | --- | --- | --- |
| Socket calls | 28 | 15 | 17 | 22 |
| Go's scheduler and its wake-ups | 16 | 19 | 15 | 14 |
| Protocol, session, executor and transaction client | 22 | 9 | 17 | 19 |
| Meter, watchdog and overload gate | 3 | 1 | 2 | 2 |
| Calls between nodes, and their encoding | 14 | 5 | 7 | 8 |
| Evaluation in storage, with locks and Pebble's reads | 11 | 10 | 11 | 10 |
| Raft and its log | 0 | 12 | 11 | 8 |
| Memtable inserts, flushes, compactions and the backup | 0 | 22 | 5 | 9 |
| Allocation and garbage collection | 3 | 4 | 5 | 7 |
| Moving memory to huge pages | 2 | 1 | 9 | 0 |

A read crosses to a second process and asks a third, which PostgreSQL does not: sockets, wake-ups and calls between nodes are more than half of it. Storage has two thirds of an
update, which alone exceeds the target. `--minimize-cpus` saved 9% of a read, 20% of an update and 4% of the app mix, and raises the p99.

The transactions of `oltp_read_write` scan popular rows that the others update, which is not serializable. They run one at a time; PostgreSQL at `READ COMMITTED` runs them concurrently.

### Cost at moderate load

Two query nodes and four storage nodes, 3 ms apart on 12 cores, serve 20,000 app-mix operations/s on 200 databases. PostgreSQL serves one query node's
10,000/s on the same cores, without a delay.

```sh
SERVER_CPUS=0-11 CLIENT_CPUS=12-15 scripts/compare.sh fleet-shape    # with the variables above
```

| | PostgreSQL | Baseline | `540daa6` | `c86a208` | Target |
| --- | --- | --- | --- | --- | --- |
| CPU per operation, µs | 634, 560, 568 | 387, 370, 356 | 380, 351, 354 | 244, 217, 214 | 0.5 × PostgreSQL; met at 0.38 |
| Write calls per operation | | Not exported | Not exported | 2.13, 2.34, 2.34 | 3; met |
| p99, ms | 6.6, 5.3, 5.2 | 59, 47, 44 | 31, 23, 23 | 48, 36, 35 | |

The [event loop](../docs/internals/architecture.md#the-event-loop) is on there, which saves CPU time and adds latency.

[scale.md](../docs/scale.md#10-storage-and-5-query-vms) has the cost on VMs, with its profile.
In a large fleet, a connection between two nodes carries too few requests to share packets, so these are the least costs:

| Operation | Write calls | Round trips between nodes | Syncs |
| --- | --- | --- | --- |
| Read | 3: request, reply, client; 5 unless the leader [batches confirmations](../docs/internals/replication.md#reads) | 1; 2 to 3 with batches | 0 |
| Write of one request | 5: also an append and its acknowledgment | 2 | 2, unless shared |

## Other features

One statement runs at a time, on baltradb and on the peer in turn, on the same four cores. Every answer equaled PostgreSQL's. Small is 1,000 rows and
large 1,000,000; from `connect` on, they are 5 and 500 tables. [workloads.md](../docs/reference/workloads.md#wide) says what precedes each statement.

```sh
scripts/compare.sh wide cold    # WIDE_ARGUMENTS="--features REGEXP" selects features, and BALTRADB another commit's binary
```

- Times are the medians, in ms, of three runs of `13980ca` on new clusters, with the backup on. Up to six clusters ran at once, on separate cores and
  one disk, so the times of large writes vary up to threefold.
- In each run, cold scans, large writes, the large `gin-*` and `after-load-*`, and the large `scan-all`, `sort-narrow`, `sort-all` and `copy-out` ran once.
  The others ran at least three times.
- Ratios are TCP's time over PostgreSQL's in each run. They are bold if the median exceeds the target of 2. HTTP has no `COPY`, and `pg_dump` uses only TCP.
- The last two columns are the older commits' median ratios through TCP, from [three runs](past-benchmarks.md#features-of-the-first-commits) on
  four-core VMs, each with its own disk and peer. Their large `count` was the first scan after its load.
  The baseline's large `sort-all` ran out of memory, and it cannot load the `search-*` data.

**Of 54 features, 8 miss the target on the small input and 10 on the large one.** Through HTTP, 20 and 12 miss it, and through WebSocket 7 and 9.

| Feature | Small: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Large: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Baseline: small; large | `540daa6` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `count` | 0.39 | 0.46; 0.91; 0.50 | 1.2, 1.2, 1.4 | 44 | 48; 47; 46 | 1.2, 0.99, 1.1 | 3.8; 26 | 1.2; 9.0 |
| `scan-all` | 2.5 | 4.4; 5.9; 4.2 | 1.3, 1.8, 1.9 | 1,800 | 1,800; 5,900; 1,700 | 1.1, 0.97, 1.2 | 1.1; 0.93 | 1.0; 0.61 |
| `scan-narrow` | 0.72 | 0.86; 1.3; 0.97 | 1.4, 1.2, 1.1 | 360 | 290; 490; 320 | 0.69, 0.74, 0.91 | 3.0; 1.9 | 1.3; 0.54 |
| `scan-offset` | 0.54 | 0.79; 1.2; 0.82 | 1.3, 1.5, 1.5 | 89 | 2.7; 3.3; 2.6 | 0.05, 0.04, 0.03 | 2.7; 2.8 | 1.4; 0.02 |
| `filter-equal` | 0.39 | 0.49; 0.90; 0.48 | 1.3, 1.1, 1.2 | 60 | 37; 33; 34 | 0.48, 0.67, 0.51 | 3.8; 6.6 | 1.4; 0.42 |
| `filter-range` | 0.57 | 0.62; 1.1; 0.67 | 1.0, 1.1, 1.1 | 84 | 79; 72; 77 | 0.79, 1.0, 0.94 | 2.9; 7.8 | 1.2; 0.71 |
| `filter-like` | 0.57 | 0.54; 0.99; 0.55 | 0.94, 0.96, 0.96 | 94 | 52; 50; 48 | 0.60, 0.55, 0.53 | 2.9; 6.8 | 1.1; 0.47 |
| `filter-expression` | 1.0 | 2.2; 2.5; 2.0 | **1.4, 2.1, 2.1** | 380 | 560; 540; 500 | 1.6, 1.5, 1.4 | 2.4; 2.3 | 1.5; 0.66 |
| `index-count` | 0.37 | 0.45; 0.88; 0.48 | 1.2, 1.2, 1.1 | 64 | 47; 49; 47 | 0.74, 0.80, 0.64 | 2.1; 8.2 | 1.4; 3.0 |
| `index-range` | 0.85 | 1.1; 1.6; 1.2 | 1.3, 1.4, 1.2 | 8.8 | 12; 14; 13 | 1.4, 1.4, 1.3 | 4.6; 16 | 2.4; 1.5 |
| `index-unselective` | 0.50 | 0.63; 1.1; 0.67 | 1.4, 1.4, 1.3 | 77 | 120; 120; 97 | 1.8, 1.7, 1.4 | 4.0; 140 | 2.0; 2.6 |
| `aggregate` | 0.76 | 1.3; 1.8; 1.5 | 1.4, 1.6, 2.1 | 120 | 230; 190; 190 | 1.9, 2.0, 1.5 | 2.5; 8.0 | 1.6; 1.8 |
| `aggregate-expression` | 0.72 | 1.1; 1.5; 1.0 | 1.4, 1.5, 1.4 | 120 | 140; 150; 130 | 1.4, 1.2, 1.1 | 2.5; 8.4 | 1.2; 1.5 |
| `aggregate-distinct` | 0.44 | 0.71; 1.1; 0.76 | 1.5, 1.6, 1.6 | 92 | 180; 170; 170 | 2.0, 1.8, 2.5 | 3.8; 13 | 1.8; 3.3 |
| `group-few` | 0.80 | 0.95; 1.3; 0.93 | 1.0, 1.1, 1.2 | 120 | 130; 130; 140 | 1.1, 1.0, 1.0 | 2.3; 6.3 | 1.1; 1.5 |
| `group-month` | 0.95 | 0.92; 1.2; 0.89 | 0.87, 1.0, 1.1 | 300 | 170; 170; 170 | 0.59, 0.44, 0.52 | 2.0; 2.6 | 1.2; 0.64 |
| `group-many` | 0.78 | 0.84; 1.2; 0.85 | 1.1, 1.1, 0.98 | 690 | 480; 480; 450 | 1.4, 0.70, 0.67 | 2.3; 1.5 | 1.2; 0.60 |
| `group-unique` | 0.84 | 1.2; 1.7; 1.3 | 1.2, 1.6, 1.4 | 790 | 600; 590; 640 | 0.61, 0.80, 0.71 | 2.1; 1.2 | 1.4; 0.55 |
| `sort-top` | 0.71 | 1.5; 2.1; 1.5 | **2.2, 2.0, 2.2** | 83 | 58; 57; 53 | 0.78, 0.65, 0.66 | 2.4; 11 | 2.9; 0.80 |
| `sort-narrow` | 1.1 | 1.5; 2.1; 1.7 | 1.2, 1.7, 1.3 | 1,100 | 800; 920; 930 | 0.77, 0.67, 0.82 | 2.0; 1.4 | 1.6; 0.56 |
| `sort-all` | 3.1 | 3.4; 4.8; 3.8 | 1.0, 1.1, 1.1 | 2,100 | 2,700; 4,500; 2,900 | 1.3, 1.2, 1.3 | 1.1; – | 1.2; 0.84 |
| `window` | 1.3 | 1.5; 1.8; 1.4 | 1.1, 1.2, 1.2 | 1,800 | 800; 950; 880 | 0.47, 0.44, 0.44 | 1.6; 1.4 | 1.1; 0.36 |
| `join-aggregate` | 1.2 | 1.3; 1.7; 1.3 | 0.99, 1.1, 0.88 | 370 | 520; 510; 470 | 0.86, 1.3, 1.4 | 3.5; 5.2 | 1.6; 1.5 |
| `join-filtered` | 0.55 | 0.47; 0.86; 0.50 | 0.93, 0.84, 0.88 | 100 | 31; 26; 24 | 0.25, 0.28, 0.32 | 1.5; 4.2 | 0.94; 3.3 |
| `join-left` | 0.99 | 1.7; 1.9; 1.6 | 1.7, 1.6, 1.7 | 480 | 420; 390; 410 | 0.90, 0.90, 0.82 | 6.4; 16 | 1.8; 0.63 |
| `join-unindexed` | 0.97 | 1.3; 1.7; 1.3 | 1.3, 1.1, 1.4 | 160 | 210; 210; 210 | 1.4, 1.2, 1.2 | 2.3; 5.4 | 1.6; 2.0 |
| `join-anti` | 0.56 | 0.72; 1.1; 0.77 | 1.3, 1.2, 1.1 | 66 | 58; 60; 55 | 0.90, 0.79, 0.91 | 8.4; 91 | 3.0; 1.7 |
| `json-filter` | 0.62 | 0.63; 0.96; 0.61 | 1.0, 0.94, 1.1 | 99 | 64; 63; 58 | 0.62, 0.64, 0.65 | 2.5; 7.9 | 1.2; 0.72 |
| `json-contains` | 0.81 | 0.54; 0.90; 0.56 | 0.82, 0.66, 0.55 | 140 | 49; 46; 46 | 0.34, 0.37, 0.37 | 1.9; 6.5 | 0.86; 0.33 |
| `json-group` | 1.0 | 1.3; 1.6; 1.3 | 1.3, 1.3, 1.2 | 190 | 170; 160; 180 | 1.1, 1.1, 0.78 | 1.8; 7.0 | 1.6; 2.3 |
| `json-nested` | 3.5 | 4.6; 5.4; 4.2 | 1.5, 1.3, 1.7 | 28 | 37; 37; 34 | 1.3, 1.4, 1.3 | 2.6; 4.0 | 1.7; 1.4 |
| `cold-count` | 9.2 | 4.0; 8.1; 5.3 | 0.20, 0.50, 0.43 | 440 | 1,200; 2,200; 1,300 | **2.9, 4.1, 2.2** | 1.2; 11 | 0.61; 3.2 |
| `cold-aggregate` | 14 | 4.3; 5.6; 8.4 | 0.31, 0.47, 1.1 | 180 | 990; 1,200; 980 | **5.6, 6.4, 5.7** | 0.67; 4.9 | 0.77; 1.6 |
| `cold-index-range` | 5.5 | 11; 19; 6.8 | 2.5, 1.6, 2.0 | 250 | 770; 790; 550 | **3.8, 3.2, 3.1** | 3.7; 2.8 | 1.5; 3.0 |
| `copy-out` | 2.5 | 2.8; –; 2.4 | 1.2, 0.88, 1.7 | 1,500 | 2,200; –; 1,900 | 1.5, 0.99, 1.7 | 1.3; 1.0 | 1.4; 0.78 |
| `copy-in` | 6.4 | 8.8; –; 8.8 | 1.2, 1.8, 1.5 | 3,000 | 3,400; –; 3,000 | 1.1, 1.3, 1.1 | 1.5; 2.7 | 1.2; 0.80 |
| `insert-select` | 6.2 | 7.7; 7.8; 7.1 | 1.2, 1.8, 1.2 | 3,200 | 3,100; 3,200; 2,900 | 1.6, 0.95, 0.98 | 1.6; 3.5 | 1.2; 1.1 |
| `create-index` | 3.2 | 7.2; 8.4; 9.2 | **2.5, 2.1, 2.9** | 360 | 1,700; 1,900; 2,800 | **8.7, 4.0, 3.5** | 1.9; 11 | 2.4; 4.2 |
| `after-load-count` | 0.74 | 2.1; 3.0; 2.0 | **2.5, 3.6, 2.9** | 61 | 260; 510; 290 | **2.1, 4.5, 4.2** | 2.1; 22 | 2.0; 32 |
| `after-load-index` | 3.9 | 11; 9.9; 9.5 | **2.5, 3.2, 2.7** | 610 | 3,900; 3,700; 3,100 | **6.2, 7.3, 7.4** | 2.5; 15 | 2.4; 7.0 |
| `add-primary-key` | 3.3 | 15; 18; 11 | **5.5, 5.0, 3.2** | 470 | 5,700; 3,400; 2,500 | **8.7, 14, 6.5** | 3.1; 12 | 2.7; 7.8 |
| `add-column` | 3.7 | 3.2; 4.3; 3.0 | 0.90, 0.86, 1.3 | 4.6 | 14; 7.2; 8.6 | **3.1, 2.7, 2.9** | 1.4; 3.4 | 2.1; 4.5 |
| `update-all` | 12 | 15; 16; 17 | 1.4, 1.3, 1.0 | 5,700 | 2,900; 1,900; 3,100 | 0.59, 0.55, 0.48 | 1.2; 1.3 | 1.4; 0.65 |
| `delete-half` | 3.2 | 8.7; 10; 9.9 | **3.4, 2.8, 2.5** | 460 | 1,300; 1,400; 1,100 | **2.8, 3.8, 3.7** | 3.3; 16 | 2.9; 4.8 |
| `upsert` | 12 | 12; 13; 12 | 0.82, 1.2, 1.3 | 6,300 | 5,400; 5,600; 6,100 | 0.86, 0.68, 0.67 | 1.3; 1.6 | 1.1; 0.70 |
| `delete-cascade` | 3.2 | 6.4; 7.5; 6.6 | **2.7, 1.9, 2.3** | 330 | 2,700; 2,300; 1,900 | **9.6, 4.7, 9.8** | 2.8; 11 | 3.0; 15 |
| `connect` | 7.3 | 4.7; 1.3; 2.0 | 0.60, 0.51, 0.65 | 6.7 | 4.3; 1.1; 1.6 | 0.66, 0.69, 0.39 | 0.48; 0.43 | 0.38; 0.36 |
| `list-tables` | 1.1 | 0.50; 0.96; 0.51 | 0.43, 0.44, 0.47 | 2.0 | 1.2; 1.6; 1.1 | 0.61, 0.62, 0.41 | 0.64; 0.60 | 0.42; 0.53 |
| `list-columns` | 3.9 | 0.68; 1.1; 0.66 | 0.17, 0.17, 0.19 | 25 | 13; 14; 13 | 0.60, 0.49, 0.49 | 0.48; 1.0 | 0.20; 0.50 |
| `list-indexes` | 1.6 | 0.60; 1.0; 0.61 | 0.41, 0.39, 0.37 | 30 | 8.3; 9.4; 8.8 | 0.39, 0.22, 0.28 | 0.58; 0.28 | 0.42; 0.18 |
| `list-constraints` | 0.89 | 0.74; 1.1; 0.73 | 0.87, 0.83, 1.0 | 15 | 18; 20; 21 | 1.8, 1.2, 1.2 | 1.3; 2.7 | 0.93; 1.4 |
| `describe-table` | 0.36 | 0.45; 0.91; 0.48 | 1.3, 1.1, 1.3 | 0.35 | 0.41; 0.73; 0.43 | 1.2, 1.2, 1.3 | 1.6; 1.7 | 1.3; 1.2 |
| `pg-dump` | 85 | 71; –; – | 0.85, 0.84, 0.76 | 540 | 1,000; –; – | 1.9, 2.0, 1.8 | 1.1; 3.1 | 1.2; 1.8 |
| `create-table` | 4.7 | 2.2; 2.8; 2.4 | 0.47, 0.55, 0.46 | 3.7 | 2.4; 2.6; 1.9 | 0.56, 0.63, 0.62 | 0.64; 1.0 | 0.67; 0.81 |

| Miss | What remains, from single profiles on a busy machine |
| --- | --- |
| `create-index` | The scan and the commit take 0.6 s each, one after the other. Sorting and spilling are 55% of the scan's time on the query node, and the leader prepares one chunk at a time. |
| `add-primary-key` | Rows are stored by their key, so it rewrites the table where PostgreSQL builds an index: 4.3 s of CPU time on all nodes before the reply. |
| `delete-half` | The leader reads the table from the engine in 0.5 s, and every row travels to the query node, which evaluates the filter and takes 0.7 s. |
| `delete-cascade` | The leader reads 100,000 scattered rows in 0.8 s, one request at a time. The commit also removes the index entries that PostgreSQL leaves to `VACUUM`. |
| `after-load-*` | A load is acknowledged before its keys are stored in place. That takes about 6 s of CPU time per million keys, and the statement shares the cores with it. |
| `add-column` | It writes no row. The large input was not profiled; its commit follows the load's flushes on the same disk. |
| `cold-*` | Reading the engine into the scan cache is half of all nodes' CPU time, and loading Pebble's blocks 57% of that. |
| Small writes | The scan, the locks and the commit are consecutive round trips. Building the commit's batch, the memtables and the caches are the largest parts in storage. |
| Small `sort-top`, `filter-expression` | All 1,000 rows travel to the query node. The sort has no bound to send before the first reply, and storage evaluates no expressions. |
| HTTP | A request opens a session and checks its password, about 0.4 ms, and a write [waits for that check](http-logins.md). A result is sent only once it is complete. |

### Search

The large input is 50,000 rows with GIN indexes. The target for a search is twice PostgreSQL's time plus one round trip. The median ratio of 5 of
the 17 exceeds 2 there: `search-prefix` by 0.7 ms, and the others by at most 0.2 ms.

| Feature | Small: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Large: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Baseline: small; large | `540daa6` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `search-word` | 0.39 | 0.41; 0.75; 0.41 | 1.1, 1.1, 0.92 | 0.31 | 0.41; 0.73; 0.40 | 1.4, 1.3, 1.2 | –; – | 22; 320 |
| `search-words` | 0.40 | 0.50; 0.84; 0.49 | 1.2, 1.3, 1.2 | 1.1 | 1.3; 1.6; 1.3 | 1.4, 1.1, 1.3 | –; – | 25; 250 |
| `search-prefix` | 0.43 | 0.72; 1.1; 0.76 | 1.8, 1.7, 1.5 | 0.77 | 2.2; 2.7; 2.3 | **2.9, 2.9, 3.0** | –; – | 24; 330 |
| `search-phrase` | 0.41 | 0.45; 0.79; 0.48 | 1.1, 1.1, 1.1 | 0.59 | 1.3; 1.7; 1.3 | **2.1, 2.1, 2.4** | –; – | 23; 750 |
| `search-count` | 0.45 | 0.45; 0.79; 0.47 | 1.0, 1.0, 0.97 | 3.0 | 0.76; 1.1; 0.72 | 0.22, 0.23, 0.28 | –; – | 18; 96 |
| `search-ranked` | 0.55 | 0.74; 1.1; 0.76 | 1.4, 1.3, 1.4 | 2.7 | 4.9; 5.4; 4.6 | 1.8, 1.4, 1.8 | –; – | 20; 160 |
| `search-like` | 0.94 | 0.66; 1.1; 0.70 | 0.70, 0.72, 0.70 | 0.45 | 1.1; 1.5; 1.1 | **2.2, 2.7, 2.5** | –; – | 0.80; 14 |
| `search-regex` | 2.2 | 0.70; 0.99; 0.71 | 0.33, 0.30, 0.41 | 0.91 | 1.4; 1.7; 1.4 | 1.5, 1.6, 1.4 | –; – | 1.5; 99 |
| `search-similar` | 8.5 | 1.7; 1.7; 1.2 | 0.22, 0.21, 0.19 | 10 | 7.9; 9.2; 7.5 | 1.3, 1.1, 0.77 | –; – | 1.8; 55 |
| `search-array` | 0.34 | 0.41; 0.78; 0.45 | 1.4, 1.2, 1.2 | 0.35 | 0.44; 0.73; 0.46 | 1.2, 1.4, 1.2 | –; – | 4.0; 27 |
| `search-array-overlap` | 0.32 | 0.57; 0.89; 0.59 | 1.7, 1.6, 1.8 | 0.39 | 0.83; 1.2; 0.91 | **2.1, 2.1, 2.0** | –; – | 4.3; 33 |
| `search-array-wide` | 0.75 | 0.78; 1.2; 0.82 | 0.97, 1.0, 1.1 | 2.9 | 5.0; 4.6; 3.9 | 1.3, 2.3, 1.5 | –; – | 1.8; 6.6 |
| `search-json` | 0.36 | 0.61; 0.96; 0.62 | 1.6, 1.8, 1.8 | 1.4 | 0.61; 0.89; 0.65 | 0.38, 0.54, 0.46 | –; – | 4.2; 14 |
| `search-json-nested` | 0.38 | 0.46; 0.82; 0.49 | 1.2, 1.1, 1.2 | 1.0 | 0.53; 0.82; 0.55 | 0.49, 0.58, 0.52 | –; – | 4.1; 18 |
| `search-json-key` | 0.33 | 0.62; 0.95; 0.65 | 1.7, 2.0, 1.8 | 0.36 | 0.71; 1.0; 0.75 | 1.8, 1.9, 2.0 | –; – | 4.0; 15 |
| `search-page-rare` | 0.35 | 0.53; 0.89; 0.62 | 1.4, 1.5, 1.5 | 0.40 | 0.76; 1.1; 0.78 | 1.6, 1.8, 2.0 | –; – | 5.3; 22 |
| `search-page-common` | 0.44 | 0.90; 1.2; 0.95 | **2.4, 1.9, 2.2** | 0.37 | 0.91; 1.2; 0.94 | **2.4, 2.5, 2.6** | –; – | 1.4; 1.3 |
| `gin-create` | 23 | 41; 44; 56 | 1.6, 1.6, 1.9 | 830 | 1,700; 1,400; 1,600 | 1.7, 2.1, 1.7 | –; – | 0.14; 0.02 |
| `gin-first-search` | 1.1 | 11; 8.8; 10 | **13, 11, 9.5** | 0.99 | 9.0; 8.2; 20 | **17, 6.3, 1.8** | –; – | 1.4; 86 |
| `gin-insert` | 25 | 50; 56; 56 | 1.7, 2.0, 3.0 | 1,100 | 1,600; 1,600; 1,500 | 1.5, 1.6, 1.6 | –; – | 0.34; 0.14 |

A search for several terms takes at least two round trips. In a profile of four such searches, system calls were 24% of all nodes' CPU time, the evaluation
in storage 20% and Go's scheduler 16%. `gin-first-search` follows `CREATE INDEX` at once, and shares the cores with the storing of that index.

### Choice of plans

The `plan-*` features are queries as ORMs write them, on 1,000 and 100,000 tickets with skewed keys.

| Feature | Small: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Large: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Baseline: small; large | `540daa6` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `plan-two-filters` | 0.40 | 0.55; 0.96; 0.57 | 1.6, 1.6, 1.3 | 0.43 | 0.50; 0.85; 0.53 | 1.2, 1.1, 1.2 | 6.4; 270 | 3.2; 27 |
| `plan-page-common` | 0.43 | 0.61; 0.94; 0.61 | 1.3, 1.4, 1.6 | 0.36 | 0.61; 1.0; 0.68 | 1.9, 1.8, 1.7 | 2.4; 51 | 1.6; 20 |
| `plan-page-rare` | 0.33 | 0.42; 0.80; 0.47 | 1.3, 1.2, 1.3 | 0.45 | 0.55; 0.93; 0.58 | 1.1, 1.2, 1.3 | 1.8; 2.0 | 1.3; 1.3 |
| `plan-page-older` | 0.43 | 1.3; 1.8; 1.4 | **3.3, 2.8, 3.4** | 1.1 | 2.8; 3.0; 2.8 | **2.8, 2.7, 2.5** | 6.9; 180 | 4.4; 41 |
| `plan-page-keyset` | 0.54 | 0.52; 0.83; 0.53 | 1.1, 0.97, 0.92 | 16 | 0.71; 1.0; 0.58 | 0.04, 0.04, 0.03 | 4.2; 11 | 1.6; 2.8 |
| `plan-page-union` | 0.40 | 0.64; 1.0; 0.70 | 1.4, 1.4, 1.9 | 0.36 | 0.56; 0.86; 0.59 | 1.5, 1.5, 1.6 | 6.7; 140 | 4.5; 53 |
| `plan-or-ranges` | 0.42 | 0.53; 0.95; 0.59 | 1.3, 1.3, 1.5 | 0.66 | 0.89; 1.3; 0.95 | 1.1, 1.3, 1.4 | 3.5; 34 | 1.5; 8.7 |
| `plan-join-common` | 1.0 | 0.51; 0.89; 0.55 | 0.50, 0.59, 0.48 | 1.3 | 3.7; 4.1; 3.8 | **3.1, 2.5, 2.9** | 6.2; 4.9 | 2.9; 3.1 |
| `plan-join-rare` | 0.80 | 0.46; 0.85; 0.47 | 0.57, 0.61, 0.58 | 1.1 | 0.96; 1.3; 0.92 | 0.95, 0.94, 0.87 | 1.1; 1.5 | 0.62; 0.88 |
| `plan-join-search` | 0.49 | 0.45; 0.86; 0.48 | 0.86, 0.81, 0.99 | 0.45 | 0.47; 0.84; 0.48 | 0.98, 1.0, 0.96 | 1.1; 1.8 | 0.91; 0.92 |
| `plan-exists-common` | 0.86 | 1.4; 1.8; 1.3 | 1.7, 1.6, 1.7 | 0.84 | 1.2; 1.6; 1.1 | 1.4, 2.0, 1.4 | 3.0; 3.0 | 1.8; 1.5 |
| `plan-exists-rare` | 0.52 | 0.48; 0.86; 0.47 | 0.71, 0.98, 0.88 | 0.58 | 0.49; 0.81; 0.52 | 0.90, 0.86, 0.85 | 35; 3,300 | 10; 96 |
| `plan-in-large` | 0.53 | 0.44; 0.84; 0.48 | 0.87, 0.82, 0.82 | 1.1 | 1.3; 1.5; 1.3 | 1.6, 1.2, 1.2 | 18; 340 | 7.2; 94 |
| `plan-not-in` | 0.39 | 0.45; 0.82; 0.47 | 1.1, 1.2, 1.1 | 68 | 1.9; 1.4; 0.94 | 0.04, 0.03, 0.03 | 1.6; 7.0 | 1.2; 0.72 |
| `plan-missing` | 0.83 | 1.2; 1.7; 1.1 | 1.4, 1.5, 1.3 | 20 | 12; 11; 10 | 0.76, 0.51, 0.59 | 12; 40 | 4.6; 3.1 |

Each has a second form that forces the best known plan. The target is twice that plan's request units, and **all 15 meet it once the data is
probed**. The first execution also pays for the [probes](../docs/reference/queries.md#probes), and costs up to 14 times as much. The planner was tuned to these 15;
[the journal](query-planning.md#a-second-set-of-untuned-queries) has other queries, of which some still miss.

| Feature, large input | RU: best known | Chosen | First execution |
| --- | --- | --- | --- |
| `plan-two-filters` | 4.6 | 3.9 | 7.6 |
| `plan-page-common` | 9.6 | 11 | 23 |
| `plan-page-rare` | 6.8 | 6.8 | 14 |
| `plan-page-older` | 160 | 120 | 260 |
| `plan-page-keyset` | 2.7 | 2.8 | 2.8 |
| `plan-page-union` | 2.3 | 2.3 | 2.3 |
| `plan-or-ranges` | 16 | 12 | 230 |
| `plan-join-common` | 84 | 97 | 190 |
| `plan-join-rare` | 7.3 | 11 | 51 |
| `plan-join-search` | 1.5 | 1.5 | 21 |
| `plan-exists-common` | 16 | 22 | 39 |
| `plan-exists-rare` | 4.9 | 4.1 | 22 |
| `plan-in-large` | 20 | 15 | 39 |
| `plan-not-in` | 15 | 15 | 15 |
| `plan-missing` | 210 | 210 | 210 |

## Backup

The nodes ran on eight cores of a quiet 32-core AMD EPYC machine, with the store on their disk. Three runs each alternate
between `baltradb dev --storage-flag=--backup-url= --query-flag=--backup-url=` and `baltradb dev`. The app mix, which used half of those cores,
ran on a draft of `0dbebe2`, and the hot row on `cea09aa`.

```sh
baltradb workload fleet --databases 1000 --active-percent 50 --rate 8000 --warmup 7s --duration 24s
baltradb workload noisy --idle 100 --modes hot-row --ramp 0s --hold 12s --quiet 1s --runaways 0
```

| Measure | Without the backup | With it | Change of the median |
| --- | --- | --- | --- |
| App mix, CPU µs per operation | 525; 516; 493 | 513; 499; 508 | -2%: within the variation, and the target of 5% |
| App mix, p99 ms | 4.83; 4.48; 4.19 | 4.51; 4.22; 4.38 | -2%: likewise |
| 20,000 updates/s of one row, CPU µs per operation | 287; 294; 296 | 296; 311; 307 | +4% |
| The same, p99 ms | 105; 50; 25 | 28; 140; 25 | Within the variation |

Bulk loads pay more. On six cores of that machine, just before `c2d5d67`, an `INSERT ... SELECT` of 1.5 million rows of 170 bytes took 8.8, 8.0 and 11.1 s without the backup,
and 11.1, 11.7 and 12.1 s with it.

**A destroyed fleet.** `go test ./test/fault -run DestroyedFleet -full-size -v -timeout 20m` kills three storage nodes with 100,008 databases under load,
and restores them into an empty cluster. In one run at `93161f4` on 20 overloaded cores, that took 23.7 s, from 385 objects of 45 MB. The four
busy databases lost their last 0.9 to 3.4 s, and each held a prefix of its commits. Every idle database was whole, and one that had just been deleted stayed deleted.
That fleet had no snapshots.

| Space | Cost |
| --- | --- |
| Idle database, on each replica | About 190 bytes before compression: 19 of state, and two index entries. No memory. |
| Idle database with two tables, in the store | About 500 bytes |
| Index, on each replica | About 85 bytes for each 4 s in which a database changes, for the restore window: at most 13 MB per database, by calculation |
| Change log, on each replica | The keys and values that were written in the last 12 minutes |

## Request units

All figures are from three runs of `8167380`, on six reserved cores of a busy machine.

`DURATION=2 scripts/calibrate.sh` runs 32 clients, with the nodes on four of the cores. An RU is 25 µs of metered work. The nodes' total CPU time adds the kernel's
network code, the Go scheduler and garbage collection, and varies with the machine's load.

| Shape | RU | CPU, µs | µs per RU |
| --- | --- | --- | --- |
| Read by key | 1.3; 1.3; 1.3 | 82; 52; 72 | 61; 39; 54 |
| 20 rows by index | 3.9; 3.9; 3.9 | 139; 121; 153 | 35; 31; 39 |
| Join by key | 1.5; 1.5; 1.5 | 79; 72; 79 | 54; 48; 54 |
| Scan of 1,000 rows | 7.3; 7.5; 7.3 | 213; 201; 220 | 29; 27; 30 |
| Scan of 20,000 rows | 84.6; 87.6; 84.0 | 2,300; 1,759; 2,079 | 27; 20; 25 |
| Sort of 20,000 rows | 1,010.8; 1,012.7; 1,010.9 | 21,944; 18,750; 19,281 | 22; 19; 19 |
| JSON of 1,000 rows | 20.6; 20.8; 20.6 | 834; 740; 583 | 41; 36; 28 |
| 100,000 generated rows | 161.5; 161.4; 161.5 | 4,747; 3,679; 4,126 | 29; 23; 26 |
| Update by key | 4.2; 4.2; 4.2 | 175; 130; 164 | 42; 31; 39 |
| Insert | 4.6; 4.6; 4.6 | 196; 149; 159 | 43; 32; 35 |
| Insert of 100 rows | 58.9; 58.9; 58.9 | 3,853; 3,268; 4,320 | 65; 56; 73 |

```sh
go test ./test/containment -run '^$' -bench 'Charge|PagesOverBudget' -benchtime 1x
```

A statement should cost the same within 10% whatever the load. Of 68 shapes, 67, 68 and 67 did so beside another database's runaway and two busy threads per core, after 20
executions of warm-up. A `jsonb_agg` once cost 53% more, and an index scan once 11% less. [Caches](../docs/reference/budgets.md#prices) change some prices by more.

An app that offered three times its budget of 1,000 RU/s for 15 s completed 98% of the three-query pages that the budget pays for, in each run. The target is 80%.

An endless statement should take at most 1.5 times its charge. Each runs for 3 s on an otherwise idle cluster. A cell is the CPU time of all nodes divided by the charge.

| Endless statement | One connection | 16 connections |
| --- | --- | --- |
| Cross join | 1.04; 1.03; 1.01 | |
| Sort | 0.89; 0.88; 0.90 | 0.85; 0.86; 0.83 |
| Hash tables | 0.78; 0.65; 0.85 | 0.86; 0.89; 0.97 |
| Long calls | 1.26; 1.24; 1.31 | |
| Large parses | 0.93; 1.00; 0.93 | |
| Lookups of large keys | 1.14; 1.02; 1.17 | 1.08; 1.07; 1.07 |
| Loop of reads by key | 0.75; 0.69; 0.73 | 0.13; 0.13; 0.13 |
| Loop of scans over deleted rows | 0.77; 0.68; 0.91 | |
| Loop of commits | 0.90; 0.79; 1.13 | 0.96; 0.91; 0.84 |
| Loop of advisory locks | 0.83; 0.79; 1.06 | |
| Loop of schema changes | 1.22; 1.00; 1.53 | |
| Loop of `nextval` | 1.21; 1.24; 1.84 | |

The last two missed in one run each. Round trips have fixed prices, so concurrent loops of reads are overcharged, and loops on a congested machine are
undercharged by more ([journal](containment.md#loops-of-serial-requests)).

### Extreme inputs

```sh
go test ./test/containment -timeout 2h -cases . -query-nodes 3
```

In one run of `8167380` on a busy machine, 18,664 of the 18,665 generated cases met the limits on memory, charge and cancellation. The other, an invalid array literal of 30 MB,
got its error 208 ms after the cancellation, where the limit is 100 ms. With many large values at once, nodes of 1 GiB of both kinds peaked at 890 MiB.

## Restores and clones

`baltradb workload restore` against `baltradb dev`, whose three storage nodes and backup share one disk. Rows have 250 bytes and one index entry.

These runs precede the wait of a snapshot for its own upload, and of a restore for its base image. Three runs of `96b8d43` on a quiet 32-core AMD EPYC machine, with three query nodes and `--megabytes 5,400 --repeats 1 --concurrency 512`:

| | Target | Runs |
| --- | --- | --- |
| Snapshot right after a load of 5 MB | 50 ms | 49; 60; 60 ms: **missed** |
| Snapshot right after a load of 408 MB | 50 ms | 203; 348; 322 ms: **missed** |
| Clone of 5 MB | 0.5 s | 0.07; 0.08; 0.07 s |
| Clone of a snapshot of 5 MB | 0.5 s | 0.08; 0.10; 0.08 s |
| Restore of 5 MB | 0.5 s | 0.07; 0.07; 0.07 s |
| Clone of 408 MB | 100 MB/s | 71; 78; 74 MB/s: **missed** |
| Clone of a snapshot of 408 MB | 100 MB/s | 68; 60; 64 MB/s: **missed** |
| Restore of 408 MB | 100 MB/s | 61; 68; 76 MB/s: **missed** |
| 10,000 creations from a template of 3 KB | 20,000/s | 9,651; 9,868; 10,400/s: **missed** |

Those snapshots wait for the upload of the load. Later ones took 13 to 19 ms, in one run on six cores.

`workload fleet --databases 200 --active-percent 20 --rate 500` ran for 5 s beside the large clone, on a draft of `0dbebe2`. Its p99 was 14, 22 and 13 ms, against 4.5 to 5.1 ms alone.

A network slows a copy, which has 1 MiB in flight. In `baltradb testbed --round-trip 5ms`, on six cores at `93161f4`, two runs copied 5 MB in 0.15 to 0.28 s and 100 MB at 36 to 56 MB/s.
On five storage VMs of four cores, at least 3 ms apart and with MinIO, one run at `96b8d43` copied 5 MB in 0.17 to 0.28 s. It cloned 204 MB in 5.2 s, and restored it
in 6.3 s. Snapshots right after a load took 33 and 162 ms, and up to 1.7 s in two earlier runs, which **misses** their target.
[journal/restore.md](restore.md) has the profiles.
