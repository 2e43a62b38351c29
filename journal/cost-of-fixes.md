# What the fixes after 063643c6 cost

063643c6 and 9a8f2705 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC machine. The cluster is that of `baltradb dev`, on loopback, so an added round trip costs less than in a fleet.

```sh
baltradb workload fleet --databases 2000 --rate 10000 --duration 12s
baltradb workload noisy --modes writes --idle 1000 --viral-rate 10000 --quiet 2s --ramp 2s --hold 6s
baltradb workload contention --clients 32 --duration 4s \
    --patterns '^(tpcb|payload|checkout|orm-save-uniform|orm-order-uniform|orm-transfer-uniform)$'
```

| | 063643c6 | 9a8f2705 |
| --- | --- | --- |
| App mix, CPU per operation in µs | 586, 499, 504 | 530, 522, 515 |
| First query beside a viral writer and a runaway, p99 of the worst second in ms | 15.4, 7.8, 12.7 | 6.8, 7.7, 7.7 |
| The viral writer, p99 of the worst second in ms | 23.6, 6.8, 16.6 | 28.3, 27.9, 27.4 |
| `tpcb`, commits/s | 3,862; 4,011; 4,062 | 3,823; 4,132; 4,339 |
| `checkout`, commits/s | 308, 347, 338 | 335, 304, 332 |
| `checkout`, blocks with `40P01` | 0.79%, 0.84%, 0.65% | 0, 0, 0 |
| `payload`, commits/s | 70, 77, 74 | 58, 59, 60 |
| `orm-save-uniform`, commits/s | 1,539; 1,558; 1,617 | 1,319; 1,451; 1,441 |
| `orm-order-uniform`, commits/s | 695, 723, 717 | 474, 494, 494 |
| `orm-transfer-uniform`, commits/s | 1,025; 1,063; 1,058 | 818, 833, 837 |

Four kinds of block lose 8 to 31% of their median rate in their first 4 s. The probable cause is the [serial start of each class](bugs/new-classes-start-under-a-high-limit.md); no run separated it from the other fixes,
or measured the steady state. The viral writer's worst second is slower in all three runs, and its cause was not examined. The other ranges overlap, except that the first query's is lower.

A second series compared 61b59b8a in the same way. Its CPU figure is that of the fleet's last phase.

| | 063643c6 | 61b59b8a |
| --- | --- | --- |
| App mix, CPU per operation in µs | 571, 534, 503 | 499, 538, 530 |
| First query beside a viral writer and a runaway, p99 of the worst second in ms | 9.2, 9.0, 8.7 | 9.5, 19.3, 7.5 |
| The viral writer, p99 of the worst second in ms | 28.2, 7.7, 25.5 | 10.9, 16.9, 23.7 |
| `tpcb`, commits/s | 4,058; 4,040; 4,186 | 4,118; 4,057; 4,141 |
| `payload`, commits/s | 82, 74, 79 | 57, 54, 60 |
| `orm-order-uniform`, commits/s | 703, 724, 736 | 479, 482, 504 |

The viral writer's ranges overlap here. The slower start of blocks remains. These workloads have no split database, large commit or index with a user function.

A third series compared 2f8ccf3e. The first query's latency was not recorded in it.

| | 063643c6 | 2f8ccf3e |
| --- | --- | --- |
| App mix, CPU per operation in µs, last phase | 519, 522, 484 | 534, 506, 502 |
| `tpcb`, commits/s | 4,251; 3,737; 4,520 | 3,826; 4,271; 4,112 |
| `payload`, commits/s | 75, 74, 80 | 58, 67, 60 |
| `orm-order-uniform`, commits/s | 694, 680, 772 | 455, 501, 497 |

[The manual](../docs/benchmarks.md#cost-of-the-correctness-fixes) has the last series, of 9ac56aab.

The files in [bugs](bugs) have the costs of single fixes, from single runs on a busy machine. The largest are these:

| Fix | Cost |
| --- | --- |
| [Confirmation of old disks](bugs/outdated-version-confirms-rolled-back-volume.md) | After a reboot beside a silent peer, a node serves nothing until that peer returns or is replaced, or the operator passes `--accept-old-disk`. |
| [Changes of access](bugs/recovery-undoes-change-of-access.md) | They get 503 while the backup store is unavailable. In SQL, a reduction of access waits for one upload, also beyond `statement_timeout`. |
| [Hidden rows](bugs/row-lock-reveals-hidden-row.md) | A write by key under a policy takes one more round trip. Updates of one row by 16 clients fell from 7,555 to 2,977 in 4 s. |
| [Functions of indexes](bugs/index-functions-depend-on-session.md) | One more key for each indexed row, which a change of that row reads. |
| [The trusted link rate](bugs/outdated-link-rate-acknowledges-large-commits.md) | A lone `COPY` of 20 MB took 1.0 to 1.4 s in place of 0.3 to 0.5 s. With a distant store, one database loads at a third of its former rate. |
| [No commit groups](bugs/commit-group-spreads-outage.md) | Concurrent inserts into a split database take up to twice the CPU time. That figure is the groups' earlier gain, and was not measured again. |
| [Pacing of routines](bugs/committing-loop-escapes-budget.md) | Beyond the burst, a committing backfill runs at the base rate. |
| [Conditions of bulk writes](bugs/failed-transaction-sees-orphan-row.md) | Beside other writers, output after a large load verifies it again, which can triple its cost. |
| Confirmation of statements and passwords | One more round trip for each HTTP read, and for each cached query of a routine: 120 ms in place of 5 ms for 1,000 calls. |
