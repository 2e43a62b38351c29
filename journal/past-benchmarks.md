# Earlier benchmark runs

These were the published figures of the first version, with the targets of that time.

## The noisy test

5,000 idle and 10 steady databases share a range with a runaway on the default budget, and with a viral database that ramps to
20,000 operations/s in 60 s and holds that for 5 s. Three storage and two query nodes have two processors each, on ten cores.
PostgreSQL has the same ten cores and 100 idle databases. A first query connects, authenticates with SCRAM and runs a join, 200
times per second. A failed operation counts as 5 s. Two tests ran at a time, on different cores but with one disk.

```sh
export SERVER_CPUS=0-9 CLIENT_CPUS=10-15 NOISY_ARGUMENTS="--first-query-rate 200 --hold 5s"
scripts/failover.sh noisy none    # SERVER names another commit's binary
SYSTEMS=postgresql scripts/compare.sh noisy
```

The machine's speed depends on its host. The comparison with PostgreSQL and the baseline ran while the host was congested, and
a median took twice as long as otherwise; `7f2c086` ran later on an uncongested host, and "Met" refers to it. So compare
only the congested columns with each other. On the congested host, only the last two rows and the steady databases met their targets
in every run.

| p99, ms | Viral traffic | Congested: PostgreSQL | Congested: baseline | Congested: `5e4c4d4` | `7f2c086` | Target | Met |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First query | None | 30, 35, 29 | 17, 15, 15 | 14, 12, 13 | 6.4, 5.5, 6.2 | 5 | No |
| | Reads | 313, 412, 1,057 | 26, 22, 23 | 32, 16, 15 | 6.4, 6.2, 6.6 | 10 | Yes |
| | Writes | 201, 102, 2,507 | 42, 39, 36 | 19, 16, 17 | 6.4, 6.7, 6.2 | 10 | Yes |
| | One hot row | 113, 90, 453 | 32, 36, 29 | 13, 13, 12 | 5.7, 5.8, 5.4 | 10 | Yes |
| Steady databases | None | 13, 14, 14 | 12, 11, 12 | 10, 11, 11 | 4.1, 4.1, 4.4 | | |
| | Reads | 18, 18, 19 | 13, 12, 12 | 20, 11, 11 | 4.6, 4.4, 4.8 | 2 × quiet | Yes |
| | Writes | 21, 22, 33 | 28, 25, 22 | 16, 14, 14 | 5.4, 5.3, 5.2 | 2 × quiet | Yes |
| | One hot row | 14, 14, 20 | 17, 20, 16 | 11, 11, 10 | 4.7, 4.5, 4.5 | 2 × quiet | Yes |
| Viral database | Reads | 8.3, 8.3, 14 | 12, 9.6, 9.9 | 66, 9.3, 9.0 | 3.4, 2.7, 3.0 | 10 | Yes |
| | Writes | 71–79% failed | 6.6% failed, 3.0% failed, 4,522 | 7.9% failed, 0.7% failed, 4,489 | 8.3, 9.6, 8.7 | 10 | Yes |
| | One hot row | 97% failed | 124, 125, 16 | 219, 397, 19 | 6.6, 6.8, 6.4 | 10 | Yes |
| Seconds from the ramp's start to the split | Each mode | | 2.1–3.7 | 2.0–4.4 | 2.5–4.0 | 5 | Yes |
| Runaway's RU/s after its burst | | No limit | 1,042, 1,048, 1,049 | 998, 1,000, 1,000 | 999, 1,001, 1,000 | 900–1,100 | Yes |

On `7f2c086` only the runaway got errors, and the hot row's final count was exact. The worst second's p99 was 48 ms for first
queries and 140 ms for the viral database, both under writes. A quiet first query misses its target: its median is 3.2 ms, for seven
round trips and the client's PBKDF2. On the congested host, nodes of this size cannot sustain 20,000 writes/s. The viral
database has 256 connections, but 64 in PostgreSQL's first two runs. After the traffic of a short run, its 5,014 databases shared one of 17
ranges again within 64 s, as at the start. [journal/isolation.md](isolation.md) has the causes of the tails and
each mechanism's own gain.

![Rates and p99 latencies of one noisy test](../docs/noisy.svg)

The plot is the best of four shorter runs at `1145817`, with the nodes on six cores of a machine that was also running tests:

```sh
bin/baltradb dev --node-cpus 2 &
bin/baltradb workload noisy --quiet 5s --ramp 15s --hold 5s --viral-rate 10000 --first-query-rate 100 --runaway-rows 10000 --plot docs/noisy.svg
```

## Efficiency

Three storage nodes and one query node share four cores, and the clients have four others. The load is closed-loop, a run takes
5 s, and pgbench is at scale 5. Four such groups ran at a time, with one disk. The CPU time includes the clients' logins.

```sh
export DURATION=5    # BALTRADB names another commit's binary, and GENERATOR then the current one
CLIENTS="1 32 256" scripts/compare.sh select-unnamed select-prepared
CLIENTS="1 32 128 512" scripts/compare.sh update
scripts/compare.sh app-mix
CLIENTS=32 scripts/compare.sh tpcb read-write
CLIENTS="32 128" scripts/compare.sh read-only
```

Each system is taken at the connection count with its highest throughput, which is in parentheses. The ratio is that of the medians.

| CPU per operation, µs | PostgreSQL, six runs | Baseline | `9327a1c` | Floor | Ratio | Target | Met |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 113–126 (32) | 47, 61, 56 (256) | 53, 67, 45 (256) | 21 | 0.45 | 0.5 | Yes, but not in every run |
| Read by key, prepared | 43–64 (32) | 45, 57, 43 (256) | 44, 48, 47 (256) | 21 | 0.82 | 0.8 | No |
| Update by key | 223–305 (128) | 201, 146, 176 (512) | 92, 98, 70 (512) | 50 | 0.36 | 0.33 | No |
| App mix, 16 databases | 218–281 (128) | 178, 206, 203 (256) | 143, 147, 116 (256) | 25 | 0.58 | 0.5 | No |

The app mix's floor counts 85% reads and 15% updates. With 2,000 active databases and one connection each, it takes 141, 164 and
129 µs (baseline: 172, 171, 162); PostgreSQL was not run at that size.

| Per second | Clients | PostgreSQL, six runs | Baseline | `9327a1c` |
| --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 1 | 4,290–4,790 | 2,210, 2,490, 2,220 | 2,680, 2,620, 2,740 |
| | 32 | 31,500–35,300 | 31,100, 30,700, 28,500 | 32,100, 30,100, 38,700 |
| | 256 | 20,700–26,200 | 62,300, 47,400, 52,900 | 62,000, 51,400, 73,200 |
| Read by key, prepared | 1 | 5,710–6,360 | 2,050, 2,720, 2,500 | 3,100, 2,790, 3,720 |
| | 32 | 61,300–92,500 | 35,600, 30,000, 32,000 | 45,600, 42,900, 46,000 |
| | 256 | 34,300–68,300 | 69,800, 54,800, 71,800 | 77,800, 70,700, 74,200 |
| Update by key | 1 | 612–737 | 656, 762, 707 | 927, 858, 1,040 |
| | 32 | 8,300–11,000 | 9,060, 9,760, 9,450 | 11,700, 10,100, 14,000 |
| | 128 | 10,700–14,500 | 16,100, 12,900, 15,900 | 21,400, 19,800, 31,800 |
| | 512 | 10,100–14,900 | 17,000, 23,200, 19,900 | 34,900, 33,500, 45,400 |
| App mix | 32 | 10,300–18,200 | 9,380, 11,700, 10,200 | 13,300, 14,200, 16,300 |
| | 128 | 13,900–17,600 | 15,600, 16,600, 16,600 | 17,400, 18,000, 21,900 |
| | 256 | 14,300–18,400 | 18,800, 16,100, 16,900 | 23,000, 22,400, 28,500 |
| TPC-B-like, no failure | 32 | 1,530–2,420 | 1,840, 1,890, 2,200 | 3,640, 3,340, 3,910 |
| sysbench `oltp_read_only` | 32 | 3,180–4,040 | 1,360, 1,540, 1,570 | 1,320, 1,650, 2,000 |
| | 128 | 2,270–3,130 | 1,910, 2,050, 2,010 | 1,500, 2,010, 2,320 |
| sysbench `oltp_read_write` | 32 | 1,370–1,960 | 71, 91, 90 | 107, 100, 121 |

TPC-B reaches 1.8 times the peer's throughput, and **misses its target of 2**. The gains need many connections, because messages
then share system calls and wake-ups. A prepared read takes 67 to 71 µs with 32 clients, and 263 to 342 µs with one, where
PostgreSQL takes 82 to 91.


## Other features

`scripts/compare.sh wide` runs one statement at a time on the same four cores, and compares each answer with PostgreSQL's. Small
is 1,000 rows and large 1,000,000; from `connect` on, they are 5 and 500 tables. This is one run at `3c729b7`. A cell is a median in ms, of at
least three executions up to `json-nested`, and of at least one after it. The baseline and PostgreSQL use TCP, and the ratio is
that of TCP. Its target is 2: of 49 features, **2 miss it on the small input and 12 on the large one**.

| Feature | Small: PostgreSQL | TCP; HTTP; WebSocket | Ratio | Large: PostgreSQL | Baseline | TCP; HTTP; WebSocket | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `count` | 0.32 | 0.41; 0.69; 0.46 | 1.3 | 45 | 1,212 | 43; 41; 40 | 1.0 |
| `scan-all` | 1.90 | 2.5; 3.5; 2.6 | 1.3 | 1,326 | 1,491 | 1,048; 2,114; 1,038 | 0.8 |
| `scan-narrow` | 0.54 | 0.64; 1.02; 0.75 | 1.2 | 213 | 789 | 163; 227; 163 | 0.8 |
| `scan-offset` | 0.47 | 0.54; 0.83; 0.65 | 1.1 | 66 | 280 | 2.5; 2.2; 1.87 | 0.04 |
| `filter-equal` | 0.34 | 0.40; 0.70; 0.45 | 1.2 | 49 | 557 | 32; 34; 34 | 0.7 |
| `filter-range` | 0.57 | 0.61; 0.93; 0.67 | 1.1 | 60 | 712 | 63; 60; 59 | 1.1 |
| `filter-like` | 0.58 | 0.46; 0.75; 0.51 | 0.8 | 71 | 735 | 37; 35; 35 | 0.5 |
| `filter-expression` | 0.87 | 1.16; 1.44; 1.20 | 1.3 | 334 | 1,108 | 309; 364; 367 | 0.9 |
| `index-count` | 0.33 | 0.35; 0.57; 0.39 | 1.1 | 57 | 564 | 32; 30; 33 | 0.6 |
| `index-range` | 0.71 | 1.29; 1.85; 1.52 | 1.8 | 5.6 | 77 | 10.0; 9.2; 11.0 | 1.8 |
| `index-unselective` | 0.45 | 0.68; 0.92; 0.73 | 1.5 | 62 | 9,055 | 195; 188; 211 | **3.1** |
| `aggregate` | 0.55 | 0.75; 1.13; 0.85 | 1.4 | 87 | 836 | 216; 241; 214 | **2.5** |
| `aggregate-expression` | 0.57 | 0.60; 0.87; 0.60 | 1.1 | 104 | 826 | 194; 185; 188 | 1.9 |
| `aggregate-distinct` | 0.35 | 0.57; 0.92; 0.68 | 1.6 | 58 | 823 | 152; 161; 168 | **2.6** |
| `group-few` | 0.68 | 0.75; 1.13; 0.74 | 1.1 | 113 | 744 | 190; 186; 203 | 1.7 |
| `group-month` | 0.98 | 0.92; 1.18; 0.96 | 0.9 | 280 | 943 | 290; 318; 298 | 1.0 |
| `group-many` | 0.63 | 0.67; 0.91; 0.77 | 1.1 | 647 | 981 | 370; 399; 328 | 0.6 |
| `group-unique` | 0.59 | 0.93; 1.11; 0.90 | 1.6 | 740 | 1,049 | 475; 483; 514 | 0.6 |
| `sort-top` | 0.43 | 1.31; 1.52; 1.40 | **3.0** | 65 | 826 | 57; 56; 55 | 0.9 |
| `sort-narrow` | 0.67 | 1.04; 1.27; 1.15 | 1.6 | 868 | 1,538 | 631; 646; 605 | 0.7 |
| `sort-all` | 1.98 | 3.4; 4.3; 3.5 | 1.7 | 2,143 | 3,794 | 2,305; 4,034; 2,334 | 1.1 |
| `window` | 0.85 | 1.09; 1.32; 1.04 | 1.3 | 1,663 | 1,605 | 649; 646; 666 | 0.4 |
| `join-aggregate` | 0.81 | 1.37; 1.62; 1.37 | 1.7 | 301 | 1,831 | 646; 646; 595 | **2.1** |
| `join-filtered` | 0.40 | 0.36; 0.58; 0.40 | 0.9 | 68 | 272 | 22; 21; 22 | 0.3 |
| `join-left` | 0.83 | 1.28; 1.49; 1.36 | 1.5 | 463 | 7,424 | 329; 361; 332 | 0.7 |
| `join-unindexed` | 0.62 | 0.98; 1.18; 1.05 | 1.6 | 151 | 1,181 | 437; 458; 437 | **2.9** |
| `join-anti` | 0.51 | 1.28; 1.47; 1.27 | **2.5** | 81 | 7,147 | 190; 188; 188 | **2.4** |
| `json-filter` | 0.40 | 0.41; 0.59; 0.46 | 1.0 | 109 | 835 | 78; 75; 74 | 0.7 |
| `json-contains` | 0.51 | 0.37; 0.55; 0.40 | 0.7 | 164 | 954 | 59; 57; 53 | 0.4 |
| `json-group` | 0.72 | 1.07; 1.29; 1.02 | 1.5 | 223 | 1,321 | 575; 522; 514 | **2.6** |
| `json-nested` | 2.2 | 3.4; 3.7; 3.5 | 1.5 | 33 | 129 | 44; 48; 49 | 1.3 |
| `copy-out` | 1.67 | 2.1; –; 2.3 | 1.3 | 1,434 | 2,383 | 1,458; –; 1,225 | 1.0 |
| `copy-in` | 5.6 | 5.8; –; 5.9 | 1.0 | 2,287 | 6,362 | 2,363; –; 2,061 | 1.0 |
| `insert-select` | 4.2 | 5.5; 5.1; 4.5 | 1.3 | 2,938 | 7,471 | 1,489; 1,451; 1,261 | 0.5 |
| `create-index` | 11.3 | 5.8; 7.5; 5.2 | 0.5 | 498 | 6,564 | 3,218; 3,342; 2,666 | **6.5** |
| `add-primary-key` | 4.7 | 7.7; 9.6; 8.1 | 1.6 | 477 | 7,519 | 3,748; 3,070; 3,722 | **7.9** |
| `add-column` | 5.6 | 4.7; 5.0; 2.5 | 0.8 | 2.2 | 7.9 | 13.4; 23; 24 | **6.2** |
| `update-all` | 8.9 | 8.5; 7.1; 8.6 | 1.0 | 3,886 | 10,356 | 2,827; 3,895; 3,513 | 0.7 |
| `delete-half` | 7.4 | 7.9; 7.9; 8.1 | 1.1 | 480 | 7,436 | 3,304; 2,558; 2,138 | **6.9** |
| `upsert` | 13.2 | 8.7; 9.4; 9.2 | 0.7 | 6,931 | 11,224 | 4,388; 4,722; 4,400 | 0.6 |
| `delete-cascade` | 3.6 | 6.5; 7.6; 6.2 | 1.8 | 265 | 2,793 | 4,423; 4,075; 4,257 | **16.7** |
| `connect` | 6.4 | 3.4; 1.02; 1.82 | 0.5 | 6.9 | 3.8 | 4.1; 1.18; 1.60 | 0.6 |
| `list-tables` | 1.03 | 0.48; 0.72; 0.47 | 0.5 | 2.3 | 0.87 | 1.35; 1.67; 1.34 | 0.6 |
| `list-columns` | 3.8 | 1.24; 0.88; 0.51 | 0.3 | 43 | 36 | 23; 12.2; 11.2 | 0.5 |
| `list-indexes` | 1.42 | 0.53; 0.70; 0.50 | 0.4 | 65 | 5.1 | 9.6; 6.9; 9.7 | 0.1 |
| `list-constraints` | 0.83 | 0.55; 0.93; 0.71 | 0.7 | 13.7 | 25 | 26; 19.4; 16.5 | 1.9 |
| `describe-table` | 0.37 | 0.55; 0.69; 0.50 | 1.5 | 0.34 | 0.34 | 0.42; 0.64; 0.42 | 1.2 |
| `pg-dump` | 78 | 85; –; – | 1.1 | 649 | 1,029 | 836; –; – | 1.3 |
| `create-table` | 5.5 | 2.9; 3.2; 2.9 | 0.5 | 4.8 | 2.7 | 2.5; 2.9; 2.8 | 0.5 |

- The reads are warm. The first scan of 1,000,000 rows after a load, a restart or a leader change takes 480 to 1,430 ms.
- Aggregates and joins run on one processor of the query node, where PostgreSQL uses three.
- A large commit is acknowledged before its keys are stored in place, which takes another 1.2 to 3 s per million. Each write here
  follows a load at once, and waits for that. After a pause, `CREATE INDEX` takes 4.4 times PostgreSQL's time, `ADD PRIMARY KEY` 6, a
  `DELETE` 2.9 and a cascade 3.5 ([measurements](bulk-writes.md)).
- `ADD PRIMARY KEY` rewrites the table, and `DELETE` removes the index entries that PostgreSQL leaves to `VACUUM`.

## Transactions at `36f3665`

`baltradb workload contention` runs 16 patterns of ORMs [without retries](../docs/workloads.md), and compares what was acknowledged with what is
stored. This table has 32 clients, one query node and three runs of 3 s. A cell gives commits per second, then the failed blocks.

```sh
baltradb testbed --query-nodes 1 --storage-nodes 3 --round-trip 0s baltradb workload contention --clients 32 --duration 3s
```

| Pattern | `540daa6` | `36f3665` |
| --- | --- | --- |
| `payload` | 36, 35, 33; 48–53% at `COMMIT` | 76, 77, 78; none |
| `strapi` | 30, 28, 28; 52–58% at `COMMIT` | 44, 47, 44; **4.6% at a statement in one run** |
| `max-position` | 381, 406, 389; 13–15% at `COMMIT` | 853, 857, 864; none |
| `disjoint-rows` | 359, 335, 352; 14–15% at `COMMIT` | 2,831, 2,495, 2,755; none |
| `checkout` | 390, 477, 417; 13–15% at a statement | 292, 295, 276; none |
| `find-or-create` | 5,679, 5,601, 5,471; none | 4,873, 5,059, 4,984; none |
| `insert-counter` | 3,374, 3,275, 3,331; none | 4,490, 4,449, 4,856; none |
| `read-modify-write` | 1,389, 1,392, 1,295; none | 1,236, 1,276, 1,288; none |

The target is no failure at `COMMIT`, and 0.5% at statements. The next table has all patterns at `b6b7227`, with `--clients 2,8,32 --duration 2s`, in
one run each on a busy machine. Such short runs mostly measure [admission](../docs/transactions.md#locks), which starts with one block at a time.

| `baltradb testbed` | Failed blocks | Writers' p99 beside idle readers, ms (target 250) | `tpcb` at 32 clients, per second |
| --- | --- | --- | --- |
| As above | 0 of 112,860 | 207–212 | 4,785 |
| 40 query nodes, 3 ms from storage | 0 of 27,486 | 216–218 | 834 |
| The same in many ranges: `--dev-flag=--max-range-bytes=64KiB`, `--padding-kib 128` | 0 of 4,718 | 231–**285** | 17 |

## The noisy test at `36f3665`

1,000 idle and 10 steady databases share a range with a runaway on the default budget, and with a viral database that ramps to
20,000 operations/s in 3 s and holds that for 4 s. Three storage and two query nodes have two processors each, on ten cores.
A first query connects, authenticates with SCRAM and runs a join, 200 times per second. Another test ran on the other 16 cores.

```sh
export NOISY_ARGUMENTS="--idle 1000 --first-query-rate 200 --runaway-rows 4000 --quiet 3s --ramp 3s --hold 4s"
scripts/failover.sh noisy none    # SERVER names another commit's binary
```

| p99, ms | Viral traffic | `540daa6` | `36f3665` | Target | Met |
| --- | --- | --- | --- | --- | --- |
| First query | None | 7.5, 6.3, 8.5 | 8.0, 6.6, 7.7 | 4 | No |
| | Reads | 6.5, 7.9, 5.8 | 6.8, 7.6, 7.3 | 6 | No |
| | Writes | 6.8, 8.6, 7.0 | 8.9, 23, 7.4 | 6 | No |
| | One hot row | 5.6, 5.0, 5.3 | 6.9, 6.7, 7.1 | 6 | No |
| Steady databases | None | 4.7, 4.4, 5.4 | 5.4, 5.3, 5.5 | | |
| | Reads | 4.4, 5.3, 4.6 | 5.9, 5.2, 5.2 | 1.25 × quiet | Yes |
| | Writes | 5.9, 7.5, 6.1 | 8.5, 11, 7.9 | 1.25 × quiet | No |
| | One hot row | 4.6, 4.1, 4.4 | 6.1, 5.9, 5.4 | 1.25 × quiet | Yes |
| Viral database | Reads | 3.0, 3.3, 2.5 | 3.2, 3.0, 3.5 | 10 | Yes |
| | Writes | 18, 21, 11 | 11, 15, 16 | 10 | No |
| | One hot row | 7.1, 6.4, 6.7 | 6.9, 6.2, 7.7 | 10 | Yes |

These runs did not wait for the cluster's initial splits, so [few of the databases may have shared a range](first-query.md#the-test-did-not-test-one-range).

### Variants

These runs of `7f2c086` have `--idle 1000 --quiet 3s --runaway-rows 4000`, and a ramp of 3 s to a peak of 4 s, so more of their
operations fall at the peak and within the runaway's burst. The baseline and PostgreSQL were not run. A cell is the range of
three runs' p99 in ms, for reads / writes / one hot row.

| Variant | First query | Steady (quiet: 4.0–5.8) | Viral |
| --- | --- | --- | --- |
| A step, `--ramp 0s --hold 7s` | 6.4–11 / 7.0–11 / 5.6–5.9 | 4.8–6.8 / 5.7–9.0 / 4.3–4.8 | 3.4–8.6 / 7.7–23 / 6.3–8.2 |
| `--viral 5 --viral-rate 4000 --viral-connections 64` | 6.2–6.9 / 7.5–13 / 7.3–8.8 | 4.6–4.9 / 6.2–8.0 / 5.0–5.4 | 2.8–2.9 / 7.2–8.7 / 7.6–9.4 |
| `--large-runaway-budget` | 6.5–7.9 / 8.9–13 / 6.2–6.7 | 5.6–6.1 / 8.4–9.7 / 5.2–5.3 | 2.8–3.1 / 13–16 / 7.3–18 |
| `--runaways 50`, all within their burst | 13–16 / 15–24 / 6.5–7.0 | 8.8–11 / 10–12 / 5.2–5.3 | 3.2–5.1 / 13–42 / 8.6–14 |

No operation of a neighbor or a viral database failed. Every variant misses a target under writes in at least one run, and 50
runaways also miss it under reads. Five viral databases at 20,000/s each do not fit on these cores, and were not run.

### Separate machines

Three storage and two query nodes on virtual machines of four cores, and a generator on eight, with TLS on every connection, at
`81afa1a`. Their network is a software tunnel on shared hosts: a bare TCP connect to a query node took 1.5 to 6 ms at the median and 3 to
16 ms at p99, depending on the minute. A first query takes nine round trips, so **its target of 30 ms is not met** there.

| First query, ms | p50 | p99 |
| --- | --- | --- |
| 10,000 databases, in the 12 s after a restart of every node with an empty page cache; five runs | 28, 32, 45, 46, 22 | 103, 63, 103, 79, 120 |
| The same without a restart; one run | 21 | 37 |

| Noisy test, p99 in ms | Quiet | Reads | Writes | One hot row |
| --- | --- | --- | --- | --- |
| First query | 65, 45, 48 | 101, 68, 70 | 95, 76, 69 | 99, 49, 52 |
| Steady databases | 59, 35, 36 | 88, 48, 48 | 57, 52, 55 | 73, 29, 36 |
| Viral database | | 39, 23, 27 | 1,966, 38, 42 | 2,261, 46, 38 |

The viral database had 800 connections, and ramped to 20,000/s in 15 s in the first run and to 10,000/s in 12 s in the others. Neighbors
stayed within 1.7 times their quiet p99, no operation failed apart from the runaway's, and the runaway used 993 to 1,005 RU/s.
Before the third run's traffic, the range had already split.

## One database's inserts, after the parallel reads

Each insert has a UUID key, two foreign keys and three secondary indexes. They arrive through 40 query nodes that are 3 ms from storage.

```sh
baltradb testbed baltradb workload noisy --idle 10 --steady 1 --runaways 0 --quiet 1s --ramp 3s --hold 8s --timeout 1s \
  --viral-connections 1200 --viral-rate 40000 --modes uuid-inserts
```

| Offered | Before the [parallel reads](parallel-inserts.md) | Now | p50, ms | p99, ms | Target |
| --- | --- | --- | --- | --- | --- |
| 20,000/s | 28 to 33% time out | All served | 11, 11, 11 | 23, 16, 22 | |
| 40,000/s | 55 to 62% time out | All served | 35, 23, 19 | **98, 74, 80** | All served, p99 ≤ 30 ms |

The p99 at 40,000/s misses its target. The leader's Raft loop is then about two thirds busy, mostly with memtable inserts.

## One hot row, after forwarding

Autocommit statements on one row arrive through 40 query nodes that are 3 ms from storage, at up to 20,000/s. All nodes share a
32-core AMD EPYC machine. The table has three alternating runs before and after [forwarding](hot-row-forwarding.md).

```sh
baltradb testbed baltradb workload noisy --idle 20 --runaways 0 --quiet 1s --ramp 2s --hold 4s --timeout 2s \
  --viral-connections 1000 --modes hot-row,hot-upsert,hot-check,hot-trigger,hot-mixed
```

| Statement | Served before, per second | Served now | p50, ms | p99, ms (target 30) |
| --- | --- | --- | --- | --- |
| `UPDATE` | 390, 392, 374 | All | 9, 11, 9 | 14, 19, 15 |
| Upsert | 352, 376, 383 | All | 17, 15, 14 | **1,278, 64, 51** |
| `UPDATE` with a `CHECK` | 375, 391, 406 | All | 14, 14, 13 | 24, **49**, 19 |
| `UPDATE` with a trigger | 368, 407, 383 | All | 16, 15, 14 | 27, **46**, 23 |
| All of these, and reads | 480, 477, 498 | All | 15, 15, 14 | **46, 45**, 20 |

Every count was exact. Each run includes the split and the move of its database, and the upserts also include the first connections
between query nodes. The bold figures miss the target. This has not been measured on separate machines.

## Kinds of runaway

These figures are of `7f2c086`; [the journal](containment.md) has those of the newer kinds.
`--runaway-kinds all --viral 0 --modes reads --ramp 0s --hold 4s` runs [each kind](../docs/workloads.md#noisy) for 4 s, which includes its
burst. A cell is the highest p99 of three runs, in ms, on the default budget / with `--large-runaway-budget`. The quiet p99 was 5.0 to 5.6
for first queries and 4.0 to 5.2 for steady databases. No operation of a neighbor failed.

| Kind | First query | Steady | The runaway gets, on the default budget | Largest node, GB |
| --- | --- | --- | --- | --- |
| `queries` | 6.2 / 6.7 | 5.1 / 5.2 | `53400` | 1.6 |
| `scan` | 6.6 / 6.6 | 5.7 / 5.2 | `53400` | 2.1 |
| `cross-join` | 5.8 / 7.0 | 4.4 / 5.2 | `53400` | 2.1 |
| `recursive-cte` | 5.9 / 6.6 | 4.4 / 4.6 | `53400` | 2.2 |
| `plpgsql-loop` | 5.4 / 5.4 | 3.8 / 4.8 | `53400` | 2.2 |
| `huge-sort` | 8.6 / 6.3 | 4.6 / 4.9 | `53400` | 2.3 |
| `huge-string` | 7.7 / **17** | 5.7 / 8.7 | `53400`; on the large budget, `54000` | 3.3 |
| `regex` | 5.9 / 5.7 | 4.2 / 4.4 | `53400` | 3.6 |
| `write-flood` | **15** / **14** | **15** / **15** | `53400` | 3.6 |
| `ddl-flood` | 6.3 / 7.3 | 4.8 / 5.4 | Service; the burst outlasted the phase | 3.7 |
| `connection-storm` | 6.9 / 8.0 | 4.7 / 5.1 | `53300` | 3.8 |
| `prepared-statements` | 7.0 / 7.2 | 5.1 / 5.9 | `53400` | 3.8 |
| `unread-results` | 8.8 / 5.4 | 4.8 / 4.4 | Its statements wait for it | 3.8 |
| `abandoned-transaction` | 7.4 / 5.2 | 4.7 / 4.0 | Its transactions stay until the idle timeout | 3.8 |
| `retry-loop` | **12** / **12** | 8.1 / 7.7 | `53400` | 3.8 |
| `full-storage` | 9.0 / 6.3 | 6.5 / 5.4 | `53400` | 3.8 |

Bold figures miss their target. On the large budget, the endless statements run in the scheduler's slots until they are canceled. The
kinds run in this order on one cluster, so memory accumulates; each node was allowed about 13 GB.

## Request units before `b891bcc`

`scripts/calibrate.sh`, two runs of 2 s per shape with 32 clients, on four cores of a busy machine. An RU is 25 µs of metered
work. The nodes' total CPU time adds the kernel's network code, the Go scheduler and garbage collection, and varies with the
machine's load.

| Shape | RU | CPU, µs | µs per RU |
| --- | --- | --- | --- |
| Read by key | 1.5, 1.5 | 61, 44 | 41, 30 |
| 20 rows by index | 3.8, 3.8 | 92, 107 | 24, 28 |
| Join by key | 1.6, 1.6 | 63, 77 | 39, 48 |
| Scan of 1,000 rows | 7.5, 7.5 | 133, 160 | 18, 21 |
| Scan of 20,000 rows | 84.1, 83.9 | 1,339, 2,054 | 16, 24 |
| Sort of 20,000 rows | 612, 646 | 14,418, 15,182 | 24, 24 |
| JSON of 1,000 rows | 12.6, 12.6 | 325, 356 | 26, 28 |
| 100,000 generated rows | 162, 162 | 2,751, 3,079 | 17, 19 |
| Update by key | 4.3, 4.3 | 114, 129 | 27, 30 |
| Insert | 4.7, 4.7 | 118, 134 | 25, 28 |
| Insert of 100 rows | 59.1, 59.2 | 2,507, 3,653 | 42, 62 |

## Efficiency at `36f3665`

Three storage nodes and one query node share four cores, and the clients have four others. The load is closed-loop, a run takes
4 s, and pgbench is at scale 5. Four such groups ran at a time, with one disk. The CPU time includes the clients' logins.

```sh
export DURATION=4    # BALTRADB names another commit's binary, and GENERATOR then the current one
CLIENTS="64 256" scripts/compare.sh select-unnamed select-prepared app-mix
CLIENTS="64 512" scripts/compare.sh update
CLIENTS=32 scripts/compare.sh tpcb read-write
```

PostgreSQL's column has the three runs beside `36f3665`. A ratio is that of the medians, with PostgreSQL at its better connection count.

| CPU per operation, µs | Clients | PostgreSQL | `540daa6` | `36f3665` | Floor | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 64 | 121, 125, 133 | 76, 64, 70 | 86, 72, 90 | 21 | 0.69 | 0.4 |
| | 256 | 237, 213, 193 | 51, 53, 62 | 83, 74, 74 | | 0.59 | |
| Read by key, prepared | 64 | 54, 68, 53 | 50, 47, 51 | 60, 92, 67 | 21 | 1.24 | 0.7 |
| | 256 | 80, 82, 73 | 58, 45, 36 | 64, 44, 51 | | 0.94 | |
| Update by key | 64 | 255, 280, 284 | 154, 138, 133 | 161, 145, 161 | 50 | 0.58 | 0.25 |
| | 512 | 781, 526, 418 | 101, 117, 114 | 131, 131, 119 | | 0.47 | |
| App mix, 16 databases | 64 | 281, 298, 327 | 203, 153, 157 | 201, 202, 212 | 25 | 0.74 | 0.5 |
| | 256 | 254, 275, 273 | 150, 116, 130 | 183, 144, 194 | | 0.67 | |

| Per second | Clients | PostgreSQL | `540daa6` | `36f3665` |
| --- | --- | --- | --- | --- |
| Read by key, prepared | 64 | 75,400, 58,800, 76,400 | 62,200, 65,700, 60,500 | 50,200, 32,700, 45,300 |
| App mix | 256 | 15,400, 14,000, 14,200 | 22,200, 28,000, 25,900 | 19,100, 24,200, 17,900 |
| TPC-B-like, no failure | 32 | 1,664, 1,739, 1,719 | 3,344, 3,355, 3,513 | 3,071, 3,473, 3,208 |
| sysbench `oltp_read_write` | 32 | 1,487, 1,513, 1,618 | 137, 125, 115 | 103, 116, 114 |

**Every CPU target is missed, and every row costs 13 to 41% more than at `540daa6`.** [The journal](query-node-hot-path.md#what-containment-and-locks-added) has the causes and later fixes. TPC-B reaches 1.9 times the
peer's throughput, against a target of 2. The app mix's floor counts 85% reads and 15% updates. The baseline's figures are among the
[earlier runs](#efficiency).

What remains, from profiles on a busy machine. No Go function of the query node has 2% of its time: the cost is cache misses, because a session
resumes on any core.

| Operation | Where the CPU time goes |
| --- | --- |
| Read by key | Three quarters are on the query node. There, at `b891bcc`, the write to the client is 19%, writes to storage 11%, socket reads 7%, Go's scheduler 9% and the statement itself about 40%. PostgreSQL has no second process to ask. `--event-loop always` saves about a fifth, and [can halve](event-loop.md#when-it-is-on) the throughput of 64 clients. |
| Update by key | Storage has three fifths, which alone exceeds the target. At `9327a1c`: socket calls 17%, memtable inserts 14%, flushes and compactions 12%, and reading the old row 9%. See [the journal](single-row-update.md). |
| App mix | The query node has about half. Over all nodes, on 200 databases at `0a51596`: the kernel 32%, Go's runtime 17%, Pebble and other libraries 10%, the session and the executor 10%, and planning 2%. |
| App mix in the fleet shape | The query node has about half. There, at `86347a8`, the statement itself is 44%, the write to the client 13%, Go's scheduler 9%, the event loop 5% and writes to storage 4%. |
| `oltp_read_write` | Its transactions scan popular rows that the others update, which is not serializable. They run one at a time, and none fails; PostgreSQL at `READ COMMITTED` fails 40 to 52 per run. |

### The fleet shape at `2fdf8c0`

Two query nodes and four storage nodes, 3 ms apart on 12 cores, serve 20,000 app-mix operations/s on 200 databases. PostgreSQL serves one query node's
10,000/s on the same cores, without a delay. Two other benchmarks ran on the other cores.

```sh
DURATION=6 SERVER_CPUS=0-11 CLIENT_CPUS=12-15 scripts/compare.sh fleet-shape
```

| | PostgreSQL | `540daa6` | `2fdf8c0` | Target |
| --- | --- | --- | --- | --- |
| CPU per operation, µs | 624, 584, 576 | 362, 357, 357 | 309, 292, 314 | 0.5 × PostgreSQL; **missed at 0.53** |
| Write calls per operation | | Not exported | 2.7, 2.8, 2.7 | 3 |
| p99, ms | 90, 8.4, 12 | 28, 27, 25 | 41, 39, 42 | |

## Other features at `f0cab42`

`scripts/compare.sh wide` runs one statement at a time on the same four cores, and compares each answer with PostgreSQL's. Small
is 1,000 rows and large 1,000,000; from `connect` on, they are 5 and 500 tables. `f0cab42` and `b891bcc` ran alternately, with the
features divided among seven groups of cores that ran at once on one disk. One of three runs of each timed out on a busy host.

A time is the median in ms of the last run, and the ratios are those of TCP in both complete runs. Large writes used only TCP. They, `scan-all`,
`sort-narrow`, `sort-all` and `copy-out` ran once a run, and the others at least three times. The target is a ratio of 2. Of 49 features,
**the small input misses it for 1 in both runs and 3 in one; the large one for 6 in both runs and 5 in one**.

| Feature | Small: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Large: PostgreSQL | TCP; HTTP; WebSocket | Ratios | Ratios at `b891bcc` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `count` | 0.32 | 0.42; 0.72; 0.46 | 1.0, 1.3 | 68 | 75; 65; 66 | 1.9, 1.1 | 1.2, 1.2 |
| `scan-all` | 2.1 | 2.6; 3.6; 3.0 | 1.1, 1.3 | 2,300 | 1,500; 3,400; 1,400 | 0.9, 0.7 | 1.1, 0.8 |
| `scan-narrow` | 0.56 | 0.70; 1.1; 0.79 | 1.3, 1.3 | 270 | 290; 360; 230 | 0.9, 1.1 | 1.0, 0.9 |
| `scan-offset` | 0.55 | 0.68; 1.1; 0.72 | 1.0, 1.2 | 130 | 6.7; 7.7; 11 | 0.09, 0.05 | 0.04, 0.04 |
| `filter-equal` | 0.41 | 0.51; 0.95; 0.55 | 0.9, 1.2 | 69 | 68; 61; 55 | 1.0, 1.0 | 0.9, 0.7 |
| `filter-range` | 0.55 | 0.76; 1.1; 0.72 | 0.9, 1.4 | 90 | 140; 130; 140 | 1.3, 1.5 | 1.2, 1.2 |
| `filter-like` | 0.58 | 0.60; 1.1; 0.60 | 0.7, 1.0 | 110 | 65; 67; 61 | 0.7, 0.6 | 0.5, 0.5 |
| `filter-expression` | 0.81 | 1.4; 1.7; 1.4 | 1.4, 1.7 | 580 | 490; 500; 550 | 1.2, 0.8 | 1.6, 1.1 |
| `index-count` | 0.35 | 0.45; 0.86; 0.46 | 0.8, 1.3 | 73 | 49; 65; 56 | 0.8, 0.7 | 0.7, 0.6 |
| `index-range` | 1.3 | 1.5; 1.8; 1.6 | 1.6, 1.2 | 11 | 18; 21; 19 | 2.5, 1.7 | 2.2, 1.5 |
| `index-unselective` | 0.62 | 0.79; 1.4; 0.86 | 1.1, 1.3 | 65 | 130; 140; 130 | 2.3, 2.0 | 2.5, 2.6 |
| `aggregate` | 0.82 | 1.2; 1.8; 1.3 | 1.5, 1.5 | 94 | 240; 210; 200 | 1.7, 2.6 | 2.7, 2.6 |
| `aggregate-expression` | 0.77 | 1.0; 1.6; 1.00 | 1.1, 1.3 | 100 | 200; 170; 180 | 1.0, 2.0 | 2.8, 2.2 |
| `aggregate-distinct` | 0.35 | 0.65; 1.1; 0.66 | 1.4, 1.9 | 98 | 260; 230; 230 | **3.1, 2.7** | 3.3, 2.8 |
| `group-few` | 0.69 | 0.75; 1.1; 0.77 | 1.2, 1.1 | 100 | 140; 140; 130 | 1.4, 1.4 | 2.8, 2.0 |
| `group-month` | 0.85 | 0.88; 1.2; 0.83 | 1.3, 1.0 | 350 | 230; 200; 240 | 0.5, 0.6 | 1.2, 1.0 |
| `group-many` | 0.76 | 0.87; 1.2; 0.85 | 0.9, 1.1 | 610 | 370; 360; 400 | 0.7, 0.6 | 0.8, 0.7 |
| `group-unique` | 0.95 | 1.2; 1.6; 1.2 | 1.3, 1.3 | 650 | 610; 580; 540 | 0.7, 1.0 | 0.8, 0.7 |
| `sort-top` | 0.77 | 1.8; 2.2; 1.6 | **2.2, 2.4** | 76 | 60; 60; 57 | 0.8, 0.8 | 0.7, 0.9 |
| `sort-narrow` | 1.2 | 1.8; 2.1; 1.9 | 1.5, 1.5 | 1,400 | 920; 910; 830 | 0.8, 0.7 | 0.7, 0.7 |
| `sort-all` | 3.1 | 3.7; 5.2; 4.8 | 1.2, 1.2 | 2,300 | 2,700; 3,500; 2,200 | 1.1, 1.2 | 1.2, 1.1 |
| `window` | 1.1 | 1.4; 2.1; 1.6 | 1.2, 1.3 | 2,000 | 820; 860; 850 | 0.4, 0.4 | 0.6, 0.5 |
| `join-aggregate` | 1.2 | 1.3; 1.7; 1.3 | 1.3, 1.1 | 340 | 410; 320; 330 | 1.4, 1.2 | 4.1, 3.2 |
| `join-filtered` | 0.61 | 0.53; 0.90; 0.56 | 0.8, 0.9 | 93 | 23; 27; 27 | 0.4, 0.2 | 0.3, 0.2 |
| `join-left` | 1.0 | 1.6; 2.0; 1.5 | 1.5, 1.6 | 460 | 360; 400; 450 | 0.9, 0.8 | 0.8, 1.0 |
| `join-unindexed` | 0.94 | 1.3; 1.8; 1.3 | 1.5, 1.4 | 190 | 250; 230; 190 | 1.1, 1.4 | 3.3, 2.8 |
| `join-anti` | 0.60 | 0.71; 1.0; 0.77 | 1.1, 1.2 | 63 | 67; 62; 61 | 1.0, 1.1 | 1.5, 1.0 |
| `json-filter` | 0.60 | 0.55; 0.92; 0.55 | 0.8, 0.9 | 110 | 65; 64; 61 | 0.7, 0.6 | 0.9, 0.8 |
| `json-contains` | 1.0 | 0.58; 1.1; 0.65 | 0.7, 0.6 | 130 | 47; 46; 46 | 0.4, 0.4 | 0.4, 0.4 |
| `json-group` | 1.3 | 1.2; 1.6; 1.2 | 1.2, 0.9 | 180 | 210; 200; 190 | 1.2, 1.2 | 3.4, 2.8 |
| `json-nested` | 3.4 | 4.8; 5.1; 5.0 | 1.8, 1.4 | 29 | 42; 47; 43 | 1.5, 1.4 | 1.3, 1.4 |
| `copy-out` | 2.7 | 3.3; –; 2.9 | 2.9, 1.2 | 1,400 | 1,500; –; 1,600 | 0.9, 1.1 | 1.1, 0.9 |
| `copy-in` | 13 | 8.3; –; 10 | 1.3, 0.7 | 2,300 | 2,500 | 1.3, 1.1 | 1.2, 0.7 |
| `insert-select` | 10 | 7.4; 7.9; 6.4 | 1.0, 0.7 | 2,600 | 2,400 | 1.0, 0.9 | 1.0, 1.0 |
| `create-index` | 10 | 7.7; 10; 11 | 1.3, 0.8 | 460 | 4,300 | **6.9, 9.4** | 7.9, 7.6 |
| `add-primary-key` | 8.1 | 9.3; 13; 10 | 1.7, 1.2 | 380 | 5,600 | **9.8, 14.6** | 6.7, 9.6 |
| `add-column` | 7.1 | 3.2; 5.1; 5.6 | 0.8, 0.4 | 3.7 | 22 | **2.1, 6.0** | 3.8, 9.8 |
| `update-all` | 8.3 | 10; 11; 13 | 1.2, 1.2 | 4,800 | 7,100 | 1.3, 1.5 | 0.8, 0.8 |
| `delete-half` | 5.3 | 9.4; 11; 10 | 1.8, 1.8 | 360 | 4,300 | **4.7, 12.1** | 10.1, 7.8 |
| `upsert` | 15 | 11; 13; 13 | 0.8, 0.8 | 6,200 | 7,700 | 1.1, 1.2 | 0.6, 0.9 |
| `delete-cascade` | 3.9 | 8.2; 8.2; 7.1 | 1.1, 2.1 | 440 | 6,200 | **14.3, 13.9** | 9.8, 13.6 |
| `connect` | 7.7 | 5.3; 1.2; 1.4 | 0.7, 0.7 | 8.8 | 5.6; 1.6; 1.7 | 0.8, 0.6 | 0.5, 0.5 |
| `list-tables` | 1.1 | 0.39; 0.81; 0.39 | 0.4, 0.4 | 3.3 | 1.7; 1.9; 1.6 | 0.5, 0.5 | 0.6, 0.8 |
| `list-columns` | 4.0 | 0.67; 0.94; 0.51 | 0.3, 0.2 | 22 | 13; 13; 13 | 0.6, 0.6 | 0.5, 0.9 |
| `list-indexes` | 1.6 | 0.52; 1.0; 0.59 | 0.8, 0.3 | 27 | 8.5; 9.5; 9.4 | 0.3, 0.3 | 0.4, 0.3 |
| `list-constraints` | 0.95 | 0.76; 1.2; 0.78 | 1.6, 0.8 | 15 | 28; 24; 28 | 2.2, 1.9 | 2.2, 2.2 |
| `describe-table` | 0.37 | 0.51; 0.83; 0.51 | 2.2, 1.4 | 0.37 | 0.49; 0.88; 0.52 | 1.2, 1.3 | 0.9, 1.0 |
| `pg-dump` | 100 | 81; –; – | 1.0, 0.8 | 710 | 1,400; –; – | 3.8, 1.9 | 1.4, 1.7 |
| `create-table` | 6.0 | 4.0; 3.8; 2.8 | 0.4, 0.7 | 4.7 | 3.3; 3.7; 2.8 | 0.8, 0.7 | 0.4, 0.7 |

`f0cab42` ran with its continuous backup, which `b891bcc` and the peer lack. After bulk writes, the backup's base images used up to three
of the four cores. Without it, one run at `789a6dc` gave ratios of 4.0 for `create-index`, 7.1 for `add-primary-key`, 7.0 for `add-column`,
1.2 for `update-all`, 5.8 for `delete-half`, 0.6 for `upsert` and 16.8 for `delete-cascade`. Two such runs gave 1.0 for `aggregate`,
0.9 for `index-unselective` and 1.5 to 1.6 for `index-range`.

| Miss | What remains, from single profiled runs on a busy machine |
| --- | --- |
| All large writes | Each follows a load at once. That load was acknowledged before its keys were stored in place, which takes another 1.1 to 2.4 s and 5 to 7 s of CPU time per million. The statement waits for that, or shares the cores with it. |
| `create-index`, `add-primary-key` | Without that wait, 1.5 and 2.1 s. The scan, the sort and the commit run one after the other, and a new primary key rewrites the table. |
| `delete-half`, `delete-cascade` | Without that wait, 1.5 and 2.0 s. The leader reads each row from the engine twice, and the commit removes the index entries that PostgreSQL leaves to `VACUUM`. |
| `aggregate`, `index-unselective` | Storage projects each row, and the query node decodes it again. Together they take 300 to 450 ns of CPU time per row. |
| `aggregate-distinct` | One hash probe per row, on one processor. PostgreSQL reads the index in order. |
| `index-range` | Not profiled. Each entry costs a search of the scan cache. |
| Small `sort-top` | All 1,000 rows travel whole, because the sort has no bound to send before the first reply. |

The reads are warm. At `b891bcc`, the first `count` after the load took 360 to 600 ms, which is 11 times PostgreSQL's time.

### Search

The `search-*` features read 50,000 rows through GIN indexes. The target is twice PostgreSQL's time plus one round trip. These are three
runs at `789a6dc`, on four reserved cores of a busy machine. The median ratio of 5 of the 17 exceeds 2, by at most 0.6 ms; a search for
several terms takes at least two round trips.

| Feature | PostgreSQL, ms | TCP, ms | Ratios |
| --- | --- | --- | --- |
| `search-word` | 0.76 | 0.61 | 0.7–0.9 |
| `search-words` | 1.8 | 2.5 | 1.4–1.6 |
| `search-prefix` | 1.6 | 3.8 | **2.4–3.1** |
| `search-phrase` | 1.0 | 2.1 | **1.8–2.1** |
| `search-count` | 5.4 | 1.1 | 0.2–0.2 |
| `search-ranked` | 3.9 | 7.3 | 1.7–2.0 |
| `search-like` | 0.86 | 2.0 | **2.4–3.0** |
| `search-regex` | 1.3 | 3.3 | **2.0–2.8** |
| `search-similar` | 9.2 | 12 | 1.3–1.4 |
| `search-array` | 1.0 | 1.1 | 1.1–1.3 |
| `search-array-overlap` | 1.0 | 2.0 | **1.9–2.1** |
| `search-array-wide` | 5.1 | 7.6 | 1.4–1.6 |
| `search-json` | 2.0 | 1.3 | 0.6–0.7 |
| `search-json-nested` | 1.8 | 1.2 | 0.6–0.8 |
| `search-json-key` | 0.90 | 1.5 | 1.5–1.6 |
| `search-page-rare` | 1.0 | 1.4 | 1.2–1.6 |
| `search-page-common` | 0.81 | 1.6 | 1.8–2.0 |

- Building the full-text index takes 1.8 to 1.9 times PostgreSQL's time, and loading an indexed table 1.0 to 1.7 times.
- Right after `CREATE INDEX` on trigrams, a `LIKE` search takes 0.4 to 0.5 s (2.9 to 3.5 s at `b891bcc`), and a following `%` search
  0.7 to 0.9 s. `ANALYZE` waits until the index is stored in place, after which searches run at full speed.

### Choice of plans

The `plan-*` features are queries as ORMs write them, on 100,000 tickets with skewed keys. Each has a second form that forces the best known
plan. The target is twice that plan's request units, and **all 15 meet it once the data is probed**. The first execution also pays for the
[probes](../docs/queries.md#probes). Request units are from one run at `789a6dc`, and times from the run of the first table.

| Feature | RU: best known | Chosen | First execution | Chosen at `b891bcc` | PostgreSQL, ms | TCP, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `plan-two-filters` | 4.3 | 3.9 | 7.1 | 5.9 | 0.52 | 0.64 |
| `plan-page-common` | 9.6 | 10 | 28 | 10 | 0.52 | 1.7 |
| `plan-page-rare` | 5.7 | 5.7 | 33 | 6.8 | 0.76 | 1.1 |
| `plan-page-older` | 160 | 120 | 310 | 1,800 | 1.3 | 3.4 |
| `plan-page-keyset` | 2.6 | 2.7 | 4.7 | 300 | 16 | 0.98 |
| `plan-page-union` | 2.3 | 2.3 | 4.3 | 5,100 | 0.45 | 1.1 |
| `plan-or-ranges` | 15 | 12 | 250 | 230 | 1.3 | 2.7 |
| `plan-join-common` | 87 | 110 | 260 | 120 | 1.6 | 5.3 |
| `plan-join-rare` | 12 | 12 | 47 | 4,000 | 1.2 | 1.2 |
| `plan-join-search` | 1.6 | 1.6 | 37 | 1,300 | 0.60 | 0.62 |
| `plan-exists-common` | 16 | 17 | 70 | 17 | 1.1 | 1.6 |
| `plan-exists-rare` | 4.7 | 3.9 | 32 | 4,900 | 0.89 | 0.77 |
| `plan-in-large` | 17 | 21 | 91 | 13,000 | 1.2 | 1.5 |
| `plan-not-in` | 20 | 16 | 27 | 2,700 | 69 | 2.4 |
| `plan-missing` | 280 | 280 | 280 | 1,600 | 17 | 12 |

## Features of the first commits

Ratios of TCP's time to the peer's, in three runs of `scripts/compare.sh wide cold` with `ROUNDS=1` and the generator of `87656dc`. Each run had five four-core
AMD EPYC VMs, on which the client shared the servers' cores. With one round, the large `count` is the first scan after its load.

| Feature | `db0e88d`: small | Large | `540daa6`: small | Large |
| --- | --- | --- | --- | --- |
| `count` | 3.6; 4.2; 3.8 | 25; 26; 29 | 1.2; 1.2; 1.3 | 10; 9.0; 8.9 |
| `scan-all` | 1.2; 1.1; 1.1 | 1.1; 0.84; 0.93 | 1.4; 0.92; 1.0 | 0.71; 0.53; 0.61 |
| `scan-narrow` | 2.4; 3.1; 3.0 | 2.1; 1.9; 1.8 | 1.3; 1.3; 1.4 | 0.54; 0.58; 0.51 |
| `scan-offset` | 2.6; 2.9; 2.7 | 2.6; 3.6; 2.8 | 1.1; 1.4; 1.6 | 0.02; 0.03; 0.02 |
| `filter-equal` | 3.8; 4.0; 3.8 | 6.6; 5.1; 7.0 | 1.4; 1.4; 1.3 | 0.79; 0.38; 0.42 |
| `filter-range` | 3.2; 2.9; 2.5 | 8.1; 6.6; 7.8 | 1.1; 1.2; 1.3 | 0.69; 0.71; 0.80 |
| `filter-like` | 2.8; 3.0; 2.9 | 6.4; 6.8; 7.6 | 1.1; 1.1; 1.1 | 0.50; 0.43; 0.47 |
| `filter-expression` | 2.4; 2.5; 2.3 | 2.2; 3.5; 2.3 | 1.5; 1.3; 1.5 | 0.66; 0.62; 0.69 |
| `index-count` | 2.2; 2.1; 2.0 | 9.6; 8.2; 8.0 | 1.4; 1.4; 1.4 | 4.1; 2.7; 3.0 |
| `index-range` | 4.3; 4.6; 4.9 | 26; 13; 16 | 2.4; 2.1; 2.4 | 1.9; 1.5; 1.5 |
| `index-unselective` | 4.3; 4.0; 3.3 | 140; 130; 160 | 1.3; 2.1; 2.0 | 2.1; 2.6; 2.6 |
| `aggregate` | 2.5; 3.3; 2.2 | 8.3; 8.0; 7.8 | 1.7; 1.6; 1.5 | 1.9; 1.7; 1.8 |
| `aggregate-expression` | 2.5; 2.3; 2.6 | 8.4; 5.7; 9.7 | 1.2; 1.2; 1.2 | 1.5; 1.5; 1.6 |
| `aggregate-distinct` | 3.9; 3.2; 3.8 | 13; 14; 11 | 1.8; 1.7; 1.8 | 3.3; 2.7; 5.1 |
| `group-few` | 2.6; 2.2; 2.3 | 6.7; 5.0; 6.3 | 1.2; 1.1; 1.1 | 1.4; 1.5; 1.7 |
| `group-month` | 2.0; 2.0; 2.2 | 2.6; 3.0; 1.9 | 1.0; 1.2; 1.2 | 0.59; 0.64; 0.97 |
| `group-many` | 2.4; 2.0; 2.3 | 1.7; 1.4; 1.5 | 1.2; 1.0; 1.2 | 0.60; 0.65; 0.52 |
| `group-unique` | 2.1; 2.0; 2.4 | 1.4; 0.97; 1.2 | 1.4; 1.4; 1.7 | 0.44; 0.55; 0.55 |
| `sort-top` | 2.3; 2.4; 2.8 | 11; 11; 10 | 3.1; 2.5; 2.9 | 0.88; 0.80; 0.65 |
| `sort-narrow` | 1.9; 2.0; 2.0 | 1.4; 1.6; 1.2 | 1.6; 1.3; 1.6 | 0.56; 0.41; 0.75 |
| `sort-all` | 1.3; 1.1; 1.1 | – | 2.1; 1.2; 1.0 | 0.84; 0.94; 0.84 |
| `window` | 1.7; 1.6; 1.6 | 1.4; 0.89; 1.7 | 1.3; 1.1; 1.1 | 0.36; 0.37; 0.36 |
| `join-aggregate` | 3.0; 3.5; 3.5 | 5.4; 4.3; 5.2 | 1.7; 1.6; 1.6 | 1.8; 1.5; 1.4 |
| `join-filtered` | 1.4; 1.8; 1.5 | 4.6; 4.2; 3.9 | 0.94; 1.0; 0.91 | 3.3; 3.7; 3.3 |
| `join-left` | 8.9; 6.4; 6.1 | 23; 16; 14 | 2.3; 1.8; 1.8 | 0.63; 0.58; 0.69 |
| `join-unindexed` | 2.2; 2.3; 2.4 | 5.7; 5.4; 4.9 | 1.6; 1.3; 1.7 | 2.0; 2.0; 2.0 |
| `join-anti` | 8.4; 9.4; 8.3 | 110; 91; 76 | 3.3; 2.4; 3.0 | 2.2; 1.7; 1.5 |
| `json-filter` | 2.1; 2.5; 2.7 | 8.8; 7.8; 7.9 | 1.2; 1.2; 1.2 | 0.77; 0.72; 0.57 |
| `json-contains` | 1.6; 1.9; 1.9 | 7.2; 6.5; 5.6 | 0.88; 0.84; 0.86 | 0.41; 0.33; 0.30 |
| `json-group` | 1.7; 1.8; 1.9 | 7.0; 6.4; 7.0 | 1.7; 1.3; 1.6 | 3.2; 2.2; 2.3 |
| `json-nested` | 3.5; 2.4; 2.6 | 5.4; 4.0; 3.6 | 3.4; 1.7; 1.7 | 1.5; 1.3; 1.4 |
| `cold-count` | 1.2; 1.2; 1.1 | 10; 13; 11 | 0.48; 0.61; 0.74 | 3.2; 3.2; 3.3 |
| `cold-aggregate` | 0.67; 0.67; 0.63 | 3.9; 5.6; 4.9 | 0.78; 0.77; 0.69 | 2.5; 1.6; 1.6 |
| `cold-index-range` | 3.7; 3.1; 4.0 | 2.2; 2.9; 2.8 | 1.5; 1.6; 1.3 | 2.6; 3.0; 3.4 |
| `copy-out` | 1.3; 1.6; 1.1 | 1.0; 1.3; 0.92 | 2.0; 1.3; 1.4 | 0.78; 0.95; 0.72 |
| `copy-in` | 1.5; 1.3; 1.9 | 2.1; 2.7; 2.9 | 1.2; 1.7; 1.2 | 0.80; 0.75; 0.94 |
| `insert-select` | 1.6; 1.1; 1.8 | 3.5; 3.5; 3.4 | 1.2; 2.4; 1.1 | 1.0; 1.1; 1.1 |
| `create-index` | 2.4; 1.9; 1.3 | 11; 11; 10 | 2.4; 3.1; 2.4 | 3.7; 4.8; 4.2 |
| `after-load-count` | 2.1; 1.6; 4.4 | 22; 20; 23 | 1.8; 2.0; 2.0 | 25; 32; 32 |
| `after-load-index` | 2.7; 2.2; 2.5 | 16; 13; 15 | 2.3; 2.4; 3.0 | 8.6; 7.0; 6.7 |
| `add-primary-key` | 2.4; 3.1; 5.6 | 12; 17; 12 | 2.7; 3.7; 2.5 | 6.9; 7.8; 8.8 |
| `add-column` | 1.6; 1.4; 1.1 | 3.4; 3.0; 4.4 | 1.7; 2.1; 2.2 | 4.5; 4.7; 4.5 |
| `update-all` | 1.2; 0.91; 1.2 | 1.7; 1.2; 1.3 | 1.4; 1.6; 0.99 | 0.76; 0.56; 0.65 |
| `delete-half` | 3.3; 2.8; 3.4 | 14; 16; 16 | 2.9; 4.5; 2.6 | 4.8; 4.2; 5.7 |
| `upsert` | 1.4; 1.1; 1.3 | 1.7; 1.6; 1.3 | 1.1; 1.4; 0.90 | 0.60; 0.72; 0.70 |
| `delete-cascade` | 2.8; 3.0; 2.6 | 8.8; 11; 12 | 2.4; 3.0; 3.0 | 15; 14; 17 |
| `connect` | 0.40; 0.51; 0.48 | 0.43; 0.42; 0.44 | 0.41; 0.38; 0.34 | 0.38; 0.36; 0.33 |
| `list-tables` | 0.47; 0.69; 0.64 | 0.56; 0.71; 0.60 | 0.43; 0.42; 0.39 | 0.50; 0.53; 0.59 |
| `list-columns` | 0.37; 0.51; 0.48 | 0.81; 1.0; 1.0 | 0.20; 0.21; 0.20 | 0.54; 0.50; 0.47 |
| `list-indexes` | 0.47; 0.63; 0.58 | 0.28; 0.33; 0.21 | 0.53; 0.40; 0.42 | 0.18; 0.25; 0.18 |
| `list-constraints` | 1.6; 1.3; 1.3 | 2.5; 3.0; 2.7 | 0.93; 0.97; 0.86 | 2.5; 1.3; 1.4 |
| `describe-table` | 1.6; 1.5; 1.6 | 1.8; 1.6; 1.7 | 1.3; 1.4; 1.3 | 1.1; 1.4; 1.2 |
| `pg-dump` | 1.2; 1.1; 1.0 | 2.3; 3.1; 3.2 | 1.2; 1.2; 0.97 | 3.1; 1.8; 1.7 |
| `create-table` | 0.65; 0.63; 0.64 | 1.0; 0.81; 1.2 | 0.67; 0.63; 0.73 | 1.6; 0.78; 0.81 |
| `search-word` | – | – | 20; 22; 22 | 380; 320; 300 |
| `search-words` | – | – | 25; 27; 25 | 210; 250; 270 |
| `search-prefix` | – | – | 23; 24; 25 | 450; 330; 310 |
| `search-phrase` | – | – | 23; 24; 23 | 920; 750; 670 |
| `search-count` | – | – | 18; 20; 17 | 110; 96; 78 |
| `search-ranked` | – | – | 20; 20; 17 | 190; 140; 160 |
| `search-like` | – | – | 0.83; 0.70; 0.80 | 14; 14; 12 |
| `search-regex` | – | – | 1.5; 1.5; 1.8 | 98; 120; 99 |
| `search-similar` | – | – | 1.8; 1.6; 2.9 | 55; 49; 64 |
| `search-array` | – | – | 2.8; 4.3; 4.0 | 35; 27; 26 |
| `search-array-overlap` | – | – | 3.0; 4.6; 4.3 | 36; 33; 32 |
| `search-array-wide` | – | – | 1.3; 1.8; 2.1 | 6.7; 6.4; 6.6 |
| `search-json` | – | – | 2.7; 4.2; 4.3 | 17; 14; 12 |
| `search-json-nested` | – | – | 3.1; 4.5; 4.1 | 15; 18; 18 |
| `search-json-key` | – | – | 3.1; 4.0; 4.0 | 15; 15; 15 |
| `search-page-rare` | – | – | 4.6; 5.8; 5.3 | 19; 22; 24 |
| `search-page-common` | – | – | 1.4; 1.3; 1.5 | 1.2; 1.3; 1.3 |
| `gin-create` | – | – | 0.14; 0.12; 0.17 | 0.02; 0.04; 0.01 |
| `gin-first-search` | – | – | 1.4; 1.3; 1.4 | 65; 110; 86 |
| `gin-insert` | – | – | 0.33; 0.34; 1.0 | 0.14; 0.19; 0.13 |
| `plan-two-filters` | 7.6; 6.2; 6.4 | 200; 270; 270 | 3.2; 3.8; 2.7 | 27; 25; 29 |
| `plan-page-common` | 2.4; 2.5; 2.1 | 49; 51; 54 | 1.7; 1.6; 1.5 | 18; 22; 20 |
| `plan-page-rare` | 1.9; 1.8; 1.5 | 2.0; 2.0; 1.5 | 1.4; 1.3; 1.3 | 1.3; 1.3; 1.3 |
| `plan-page-older` | 8.1; 5.2; 6.9 | 280; 180; 160 | 4.4; 5.6; 3.5 | 41; 38; 51 |
| `plan-page-keyset` | 4.9; 4.0; 4.2 | 15; 11; 11 | 1.6; 1.7; 1.6 | 2.8; 2.7; 3.1 |
| `plan-page-union` | 9.6; 6.7; 5.9 | 140; 130; 150 | 4.5; 5.7; 3.2 | 52; 53; 68 |
| `plan-or-ranges` | 3.7; 3.5; 2.2 | 29; 42; 34 | 1.5; 1.7; 1.5 | 8.7; 8.1; 13 |
| `plan-join-common` | 6.2; 4.8; 6.6 | 6.7; 4.6; 4.9 | 2.5; 2.9; 2.9 | 2.6; 3.1; 4.3 |
| `plan-join-rare` | 1.2; 1.1; 0.87 | 1.7; 1.5; 1.1 | 0.62; 0.58; 0.67 | 0.88; 0.87; 1.1 |
| `plan-join-search` | 1.1; 1.1; 0.96 | 1.8; 1.9; 1.4 | 0.91; 0.91; 0.92 | 0.90; 0.92; 0.95 |
| `plan-exists-common` | 4.1; 2.8; 3.0 | 3.8; 2.6; 3.0 | 1.8; 1.8; 1.4 | 1.4; 1.5; 2.3 |
| `plan-exists-rare` | 31; 35; 40 | 3,300; 3,200; 3,400 | 13; 9.5; 10 | 74; 96; 110 |
| `plan-in-large` | 16; 21; 18 | 240; 340; 750 | 9.9; 7.2; 6.9 | 94; 82; 240 |
| `plan-not-in` | 1.6; 1.6; 1.2 | 4.2; 7.0; 8.1 | 1.2; 1.2; 1.2 | 0.71; 0.72; 1.2 |
| `plan-missing` | 10; 12; 13 | 42; 31; 40 | 6.3; 4.1; 4.6 | 2.9; 3.1; 4.2 |

## Faults under mixed writes

A fault strikes the viral database's leader at 20,000 writes/s, on loopback with 32 cores. A cell is the viral database's longest
wait in ms, in three alternating runs. No viral or steady client got an error.

```sh
NOISY_ARGUMENTS="--idle 1000 --modes writes --viral-rate 20000 --quiet 1s --ramp 4s --hold 6s" FAULT_SECOND=7 \
  SERVER_CPUS=0-19 CLIENT_CPUS=20-31 DEV_ARGUMENTS="--node-cpus 4" scripts/failover.sh noisy kill pause
```

| Fault | `540daa6` | `00ad678` | Target |
| --- | --- | --- | --- |
| `kill` | 1,950, 1,737, 2,671 | 208, 109, 169 | 500 |
| `pause` | 1,925, 1,696, 1,892 | 1,253, 1,278, 1,212 | 1,500 |

A neighbor shares the failover time whenever the node also leads its range. On six storage and three query VMs,
one storage node's disk was limited to 20 operations/s for 11 s, under 15,000 app-mix operations/s, in one run each. The app mix's p99 was above
450 ms for one second, and no operation failed or took over 1.6 s. With `540daa6` it was above 450 ms for ten seconds, and 8 operations timed out.

## One viral database on 120 VMs

One run of `86347a8` on the [80 storage and 40 query VMs](../docs/scale.md), which held 1.2 million databases, with TLS and without a backup. One generator ramps for 6 s and holds
for 8 s, with 1,600 or 2,400 connections. Without viral traffic, a first query's p99 was 75 to 92 ms there. Every count was exact.

| Offered per second | Served | p50, ms | p99, ms | First query's p99, ms |
| --- | --- | --- | --- | --- |
| 20,000 updates of one row | All | 19 | 58 | 156 |
| As upserts | **90%** | 41 | 2,687 | 148 |
| With a trigger | All | 42 | 1,860 | 692 |
| A mix of those | All | 37 | 848 | 162 |
| 20,000 inserts | All | 15 | 50 | 170 |
| 40,000 inserts | **54%** | Timeouts | Timeouts | 100 |
| 50,000 reads | All | 844 | 999 | 502 |

Every row misses the p99 of 30 ms. Upserts, triggers and the mix each stalled for one to three seconds, probably on the
[page faults](heap-headroom.md) of the query node that executed them. During the reads, all of the generator's traffic was slow.
The generator was the likely limit: on 3 + 10 VMs, 50,000 reads/s had a p50 of 10 ms, and 100,000/s had 494 ms while the tunnel of the one generator's VM
used 98% of its one core. Three generators got 10 to 13 ms at that rate.

## Efficiency at `9407d36`

The method is that of [the current table](../docs/benchmarks.md#efficiency), with runs of 5 s. The floors are inherited.

| CPU per operation, µs | Clients | PostgreSQL | Baseline | `540daa6` | `9407d36` | Floor | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 64 | 128, 118, 129 | 57, 54, 62 | 64, 65, 62 | 70, 68, 74 | 21 | **0.55** | 0.4 |
| | Best | 116, 114, 118 (16) | 47, 49, 50 (256) | 50, 59, 58 (256) | 74, 61, 74 (256) | 21 | **0.64** | 0.4 |
| Read by key, prepared | 64 | 59, 60, 58 | 56, 57, 59 | 60, 63, 63 | 63, 64, 76 | 21 | **1.08** | 0.7 |
| | Best | 53, 59, 58 (32) | 42, 41, 48 (256) | 50, 58, 59 (256) | 66, 58, 65 (256) | 21 | **1.12** | 0.7 |
| Update by key | 64 | 258, 241, 283 | 235, 249, 244 | 184, 166, 161 | 163, 155, 180 | 50 | **0.63** | 0.25 |
| | Best | 280, 289, 318 (256) | 157, 178, 181 (512) | 104, 106, 105 (512) | 137, 106, 149 (512) | 50 | **0.47** | 0.25 |
| App mix, 200 databases | 64 | 208, 232, 212 | 209, 199, 219 | 139, 187, 139 | 175, 177, 199 | 25 | **0.83** | 0.5 |
| | Best | 216, 193, 193 (256) | 128, 149, 155 (256) | 108, 108, 115 (256) | 134, 144, 191 (256) | 25 | **0.75** | 0.5 |
| TPC-B-like | 32 | 1,415; 1,414; 1,532 | 1,593; 1,798; 1,716 | 972, 916, 995 | 1,018; 897; 986 | | 0.70 | |
| | 64 | 1,526; 1,519; 1,687 | 1,670; 2,131; 2,140 | 1,111; 963; 973 | 789, 765, 805 | | 0.52 | |
| sysbench `oltp_read_write` | 32 | 2,325; 2,467; 2,495 | 27,849; 29,367; 29,599 | 10,580; 11,663; 12,691 | 13,585; 11,733; 13,758 | | 5.51 | |
| | 64 | 2,071; 2,451; 2,370 | 34,368; 34,059; 33,893 | 7,168; 8,470; 9,162 | 11,581; 9,419; 10,812 | | 4.56 | |

| Per second | Clients | PostgreSQL | Baseline | `540daa6` | `9407d36` | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 64 | 31,852; 32,046; 31,411 | 47,164; 48,539; 42,683 | 47,339; 46,857; 48,790 | 42,863; 45,347; 40,881 | 1.35 | |
| | Best | 34,382; 35,033; 33,953 (16) | 65,996; 62,220; 60,963 (256) | 67,307; 57,899; 58,168 (256) | 44,461; 56,119; 46,537 (256) | 1.35 | |
| Read by key, prepared | 64 | 68,717; 68,079; 69,058 | 47,180; 46,012; 44,243 | 51,095; 48,053; 48,250 | 48,524; 47,781; 39,422 | 0.70 | |
| | Best | 75,247; 67,770; 68,738 (32) | 71,776; 72,475; 63,129 (256) | 67,604; 58,191; 57,251 (256) | 51,606; 58,141; 53,369 (256) | 0.78 | |
| Update by key | 64 | 12,228; 12,999; 11,071 | 12,896; 11,836; 12,326 | 13,935; 15,149; 15,347 | 15,785; 16,953; 14,033 | 1.29 | |
| | Best | 12,978; 12,336; 11,534 (256) | 22,426; 19,785; 19,442 (512) | 32,339; 31,799; 30,609 (512) | 28,475; 32,061; 28,576 (512) | 2.32 | |
| App mix, 200 databases | 64 | 18,535; 16,755; 17,756 | 15,445; 16,143; 14,676 | 23,396; 17,407; 23,202 | 19,853; 18,708; 16,847 | 1.05 | |
| | Best | 17,822; 20,027; 19,925 (256) | 25,541; 22,443; 21,398 (256) | 33,027; 31,019; 29,999 (256) | 27,320; 25,081; 19,493 (256) | 1.26 | |
| TPC-B-like | 32 | 2,108; 2,049; 1,914 | 1,880; 1,643; 1,738 | 3,275; 3,402; 3,092 | 3,129; 3,504; 3,201 | **1.56** | 2 |
| | 64 | 1,971; 1,955; 1,711 | 1,819; 1,412; 1,412 | 2,923; 3,222; 3,189 | 4,202; 4,249; 3,927 | 2.15 | |
| sysbench `oltp_read_write` | 32 | 1,673; 1,574; 1,564 | 101, 95, 94 | 117, 109, 91 | 96, 103, 86 | 0.06 | |
| | 64 | 1,922; 1,619; 1,681 | 87, 85, 86 | 142, 124, 115 | 107, 121, 113 | 0.07 | |

In the fleet shape:

| | PostgreSQL | Baseline | `540daa6` | `9407d36` | Target |
| --- | --- | --- | --- | --- | --- |
| CPU per operation, µs | 602, 530, 573 | 357, 351, 356 | 346, 356, 350 | 267, 262, 313 | 0.5 × PostgreSQL; met at 0.47, but **missed at 0.55 in the third run** |
| Write calls per operation | | Not exported | Not exported | 2.85, 2.87, 2.79 | 3; met |
| p99, ms | 60, 7.2, 11 | 45, 45, 46 | 22, 27, 24 | 35, 35, 38 | |

## The noisy test at `24e4a65`

Idle and 10 steady databases share a range with a runaway on the default budget, and with a viral database that ramps to 20,000 operations/s
in 2 s and holds that for 3 s. A first query connects, authenticates with SCRAM and runs a join, 200 times per second. `24e4a65` makes a
continuous backup, which the older commits lack.

**The host was congested during the runs marked †:** the machine's CPUs waited for it for 300 s and 1,675 s in all, against 8 to 99 s in the others.

On loopback, there are 1,000 idle databases, and three storage and two query nodes with two processors each, on ten cores.

```sh
export NOISY_ARGUMENTS="--idle 1000 --first-query-rate 200 --runaway-rows 2000 --quiet 3s --ramp 2s --hold 3s"
scripts/failover.sh noisy none    # SERVER names another commit's binary
```

| p99, ms | Viral traffic | `540daa6` | `24e4a65` | Target | Met without † |
| --- | --- | --- | --- | --- | --- |
| First query | None | 5.5, 17†, 4.8 | 51†, 8.8, 6.1 | 4 | No |
| | Reads | 6.0, 34†, 5.6 | 91†, 6.5, 6.6 | 6 | No |
| | Writes | 21, 20†, 6.3 | 80†, 8.8, 7.1 | 6 | No |
| | One hot row | 5.8, 13†, 4.8 | 85†, 7.0, 7.5 | 6 | No |
| Steady databases | None | 4.5, 15†, 4.1 | 43†, 5.1, 5.4 | | |
| | Reads | 5.0, 23†, 4.8 | 82†, 5.7, 5.5 | 1.25 × quiet | Yes |
| | Writes | 9.9, 19†, 5.0 | 76†, 7.9, 6.9 | 1.25 × quiet | No |
| | One hot row | 4.5, 13†, 4.1 | 74†, 7.7, 7.7 | 1.25 × quiet | No |
| Viral database | Reads | 3.0, 21†, 2.4 | 332†, 2.9, 3.0 | 10 | Yes |
| | Writes | 50, 602†, 13 | 4,948†, 21, 8.7 | 10 | In one run |
| | One hot row | 8.0, 34†, 5.5 | 2,195†, 11, 13 | 10 | No |

A quiet first query's median is 3.1 ms, of which the client's PBKDF2 is about a third. [journal/first-query.md](first-query.md) has its steps,
and [journal/isolation.md](isolation.md) the causes of the tails. The viral database's worst second is usually that of its move.

In the fleet shape, there are 200 idle databases, and 40 query nodes 3 ms from storage. PostgreSQL has 20 idle databases, 128 viral connections, seven cores and no
network delay.

```sh
baltradb testbed baltradb workload noisy --idle 200 --first-query-rate 200 --runaway-rows 2000 --quiet 2s --ramp 2s --hold 3s \
  --timeout 1s --viral-connections 800 --modes writes
```

| p99, ms | PostgreSQL | `540daa6` | `24e4a65` |
| --- | --- | --- | --- |
| First query, quiet | 291, 14†, 14 | 15, 48†, 19 | 119†, 27, 23 |
| First query, beside viral writes | 475, 45†, 59 | 32, 81†, 25 | 469†, 28, 26 |
| Steady, quiet | 77, 7.0†, 8.4 | 22, 57†, 22 | 285†, 37, 31 |
| Steady, beside viral writes | 208, 17†, 20 | 27, 120†, 26 | 1,163†, 35, 33 |
| Viral writes | Timeouts | Timeouts | Timeouts†, 41, 36 |
| Viral writes served | 28%, 40%†, 35% | 85%, 52%†, 92% | 49%†, all, all |

A step, a large runaway budget and 50 runaways were [last measured at `7f2c086`](#variants), where each missed a target.

## Kinds of runaway at `8745bd8`

[Each kind](../docs/workloads.md#noisy) runs for 3 s, which includes its burst. These are two runs of `8745bd8` with all five nodes and the
generator on six cores of a busy machine, so compare each row with the first. A cell is the p99 in ms, on the default budget / with
`--large-runaway-budget`. No operation of a neighbor failed.

```sh
SERVER_CPUS=0-5 CLIENT_CPUS=0-5 NOISY_ARGUMENTS="--idle 1000 --first-query-rate 150 --runaway-rows 4000 --quiet 3s \
  --runaway-kinds all --viral 0 --modes reads --ramp 0s --hold 3s" scripts/failover.sh noisy none
```

| Kind | First query | Steady | The runaway's errors within 3 s, on the default budget |
| --- | --- | --- | --- |
| None | 9.9, 10 / 11, 11 | 7.6, 8.4 / 8.6, 12 | |
| `queries` | 12, 11 / 16, 12 | 8.4, 7.0 / 14, 9.5 | `53400` |
| `scan` | 12, 12 / 12, 12 | 10, 11 / 10, 7.7 | |
| `cross-join` | 10, 15 / 11, 14 | 7.6, 12 / 9.3, 11 | `53400` |
| `recursive-cte` | 11, 11 / 15, 15 | 8.6, 10 / 13, 14 | `53400` |
| `plpgsql-loop` | 6.8, 12 / 11, 15 | 6.1, 8.7 / 12, 15 | `53400` |
| `huge-sort` | 14, 19 / 12, 16 | 9.1, 13 / 9.2, 16 | `53400` |
| `huge-string` | 12, 14 / 16, 25 | 7.4, 12 / 11, 23 | `53400` |
| `regex` | 7.7, 9.4 / 9.9, 12 | 6.6, 8.6 / 8.6, 13 | `53400` |
| `long-calls` | 19, 17 / 13, 14 | 8.8, 10 / 9.5, 11 | `53400` |
| `huge-output` | 42, 25 / 15, 56 | 14, 12 / 11, 34 | `53400`, `54000` |
| `huge-parse` | 17, 20 / 30, 23 | 11, 16 / 19, 12 | |
| `huge-plan` | 19, 14 / 17, 13 | 13, 12 / 12, 11 | `53400` |
| `deep-recursion` | 24, 16 / 25, 53 | 14, 15 / 19, 38 | `53400` |
| `write-flood` | 19, 27 / 19, 25 | 17, 27 / 22, 25 | `53400` |
| `bulk-load` | 27, 32 / 25, 27 | 23, 24 / 33, 24 | `53400` |
| `ddl-flood` | 31, 25 / 53, 35 | 35, 34 / 50, 42 | |
| `connection-storm` | 30, 46 / 28, 36 | 30, 55 / 27, 48 | `53300` |
| `prepared-statements` | 7.7, 22 / 34, 12 | 8.3, 17 / 30, 11 | |
| `unread-results` | 15, 18 / 29, 14 | 8.0, 11 / 29, 8.8 | |
| `abandoned-transaction` | 14, 25 / 23, 20 | 9.1, 13 / 14, 15 | |
| `retry-loop` | 14, 20 / 20, 29 | 12, 16 / 20, 24 | `53400` |
| `full-storage` | 16, 9.3 / 19, 13 | 12, 6.5 / 17, 12 | `53400` |

No row meets the target of 6 ms on these cores. Beside the kinds that allocate fast, the garbage collector takes the second processor
([journal](containment.md#neighbors)). The floods were not profiled. [Earlier runs](#kinds-of-runaway)
had 16 quiet cores.

## One viral database at `24e4a65`

Its statements arrive through 40 query nodes that are 3 ms from storage. All nodes and the generator share one machine. Each run of `24e4a65` includes the split and
the move of the database. † marks the congested runs of [the noisy test](#the-noisy-test-at-24e4a65). The third run of `24e4a65` did not reach these rows, and one
hot-row run of `540daa6` gave no report.

```sh
ARGUMENTS="--idle 20 --steady 2 --runaways 0 --quiet 0s --ramp 2s --hold 4s --timeout 1s"
baltradb testbed baltradb workload noisy $ARGUMENTS --viral-connections 1000 --modes hot-row,hot-upsert,hot-check,hot-trigger
baltradb testbed baltradb workload noisy $ARGUMENTS --viral-connections 1200 --modes uuid-inserts --viral-rate 40000
baltradb testbed baltradb workload noisy $ARGUMENTS --viral-connections 1600 --modes reads --viral-rate 100000
```

The other systems got a step of 2 s, and their cells give the operations served per second of it, including those that ended within the timeout after it.
PostgreSQL had eight cores, no network delay, and 32 connections for a hot row or else 128. It was offered 100,000 inserts/s.

| Offered per second | PostgreSQL | Baseline | `540daa6` | `24e4a65` | Its p50, ms | Its p99, ms (target 30) |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 updates of one row | 110, 1,213†, 940 | 4,577, 4,726†, 4,712 | 1,028, 578 | All†, all | 236†, 9.9 | 594†, 19 |
| As upserts | 182, 1,026†, 750 | 5,032, 5,388†, 5,118 | 496, 536 | All†, all | 47†, 14 | 256†, 28 |
| With a `CHECK` | 582, 1,093†, 921 | 4,674, 4,766†, 4,757 | 524, 587 | All†, all | 53†, 14 | 153†, **39** |
| With a trigger | 1,008, 1,202†, 1,063 | 5,017, 5,096†, 5,048 | 509, 502 | All†, all | 126†, 15 | 733†, **32** |
| 40,000 inserts with a UUID key, two foreign keys and three indexes | 7,253, 18,156†, 15,496 | 20,415, 23,154†, 20,210 | 16,444, 19,137†, 18,743 | 46%†, all | Timeouts†, 379 | Timeouts†, **561** |
| The same without the backup | | | | 51%†, all | Timeouts†, 49 | Timeouts†, **161** |
| 100,000 reads | 58,524, all†, all; p99 from 100 ms | All, 67,030†, all; p99 from 395 ms | All, 73,496†, all; p99 from 244 ms | 43%†, all | Timeouts†, 16 | Timeouts†, **31** |

- Every count was exact. In three runs of `2334df2`, a hot row's p99 was 44, 30 and 24 ms for upserts, and 47, 35 and 30 ms with a trigger. After
  [the split and the move](handovers.md), it was 18 to 27 ms in every second.
- 40,000 inserts/s is about the capacity of a leader with four processors, and above it with the backup, so a longer run would have timeouts. See
  [the profile](parallel-inserts.md#writing-outside-the-raft-loop).

These rows ran without the backup:

| Case | Flags | Result | On the congested host |
| --- | --- | --- | --- |
| Overload of a row with a `CHECK`, and recovery | `--ramp 0s --hold 3s --viral-rate 30000 --overload 3s --overload-rate 120000 --viral-connections 1600` | 66% served during the overload, and 99.9% after it | 21% and 89%; 86% before it |
| Five databases that read at 20,000/s each | `--viral 5 --ramp 1s --hold 3s --viral-connections 400` | All served, p99 **287 ms**; first queries 72 ms | 36% served |
| The query node that executes a row's upserts is killed | `IN_TESTBED=1 baltradb testbed scripts/failover.sh noisy kill-query` | p99 48 ms; 25 connections fail, which is that node's share | p99 811 ms |
| That row's leader is killed | The same with `kill` | No error; the longest wait is **1.8 s** (target 0.5) | 61 timeouts of 2 s |

## The noisy test with a ramp of 60 s

One run of `EXTRA_ARGUMENTS="--ramp 60s --hold 10s" scripts/isolation.sh noisy` at `843f8c6`, on 20 cores of a busy machine, served every viral and steady operation.
The first query's p99 was 17 ms when quiet and 42 to 47 otherwise, the steady databases' 23 and 52 to 58, and the viral ones' 44 to 63. Each viral database had its own range
after 2.1 to 3.5 s, and the runaway used 1,014 RU/s.

## 100,000 databases, and a killed node

`scripts/failover.sh fleet none kill`: three storage and two query nodes with two processors each; 3,000 active databases;
8,000 app-mix operations and 50 first queries per second, for 12 s. The fault is `SIGKILL` of a storage node, which leads
about a third of the ranges. `0a78ad2` is the later commit here. No operation failed.

| | Baseline | `0a78ad2` |
| --- | --- | --- |
| Creation, each with a schema and rows (32 cores, one run) | 96 s | 97 s |
| Disk per storage node | 490 MB | 490 MB |
| App mix, p50 | 1.1–1.2 ms | 1.2–1.5 ms |
| App mix, p99 | 5.0, 5.7, 6.9 ms | 6.4, 5.5, 8.8 ms |
| First query of an idle database, p99 | 8.9, 7.4, 10.7 ms | 11.1, 7.8, 15.7 ms |
| CPU per operation | 489–527 µs | 524–613 µs |
| With the kill: slowest operation | 1.95, 1.76, 1.84 s | 1.77, 1.78, 1.83 s |

PostgreSQL was not run at this size: at about 7.6 MB per database and server, it needs 2.3 TB. The same workload on four cores, with
`FLEET_ARGUMENTS="--databases 60 --active-percent 50 --connections 150 --rate 8000" scripts/compare.sh fleet`, gives:

| p99, ms | PostgreSQL, six runs | Baseline | `cc3c4a1` |
| --- | --- | --- | --- |
| App mix | 6.7–8.8, and once 201 | 10.9, 8.2, 10.2 | 9.3, 14.9, 12.9 |
| First query | 22–30, and once 78 | 15.2, 15.9, 15.4 | 14.7, 29.7, 22.1 |
