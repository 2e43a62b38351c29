# The independent history check

## Problem

Tests written beside the code share its author's assumptions. `baltradb workload verify` was written from the design's
promises, the public interface and the manual, without reading the implementation. It sees only SQL connections and the
admin API.

## Decisions

**Record first, judge later.** Clients log every statement, argument and result, and the checkers read nothing else. A
violation prints the transactions involved, a saved history can be checked again, and a checker's test is a history of
three lines.

**List-append for transactions, and a linearizability search only for constraints.** A search over whole transactions is
exponential in the concurrent and ambiguous ones. With unique elements the final lists give the write order, and the check
is a topological sort. Absent keys count as empty lists, so phantoms and write skew are ordinary cycles, and need no scenario
of their own. Constraint errors do not fit that model. They go to porcupine, with a new key every 50 operations; that also
finds an error without a cause, which a count of duplicates and orphans would miss.

**Seven scenarios share one checker.** A hot row, a bulk rewrite, a load, a filtered count, a migration, a critical section and a throttled database
each increment one counter, and write its new value into everything else that they change. "Saw half of it" becomes "the
numbers in one result differ".

**Stricter than promised.** Real-time order is required between all transactions, not only from a commit to a read. Reads
of transactions that later fail must be a committed state too. Both held. Any SQLSTATE outside the manual is a violation,
and that simplest check found most of the bugs.

**Mutual exclusion is judged by lost updates, not by overlapping intervals.** With a lease, two clients can both believe
that they hold a lock; the promise is that only one of them commits.

**Injected bugs come from a proxy, not from switches in the server.** It replaces bytes by as many others: `BEGIN` by spaces,
`ROLLBACK TO` by `RELEASE`, one lock key by another. That tests the scenarios and the recorder too, on a real cluster. Twelve
checks have such a bug. `real time` and `deletion` have only corrupted histories, because a stateless proxy cannot serve an
old answer.

**A fast path is checked only if a scenario reaches it.** The counter table had a `CHECK` constraint, which excludes the
one-request update, so that path had no coverage although every run passed. Each new path is now matched to a statement:

| Path | Statement that reaches it |
| --- | --- |
| Filters, projections and joins in storage; the cache of scanned spans | Sums and joins over `accounts` |
| The read set of a filtered scan | An insert numbered by `count(*) ... WHERE kind = 1`, and an update that makes a rejected row match |
| Chunked intents, acknowledged before their resolution | `COPY`, followed at once by a read through another query node |
| Index builds beside writers; index-only and parallel scans | `loaded`, with `--load-rows` in the tens of thousands |
| One-request updates; batches on the query node | A counter without, and one with, a `CHECK` constraint |
| Reads of an unreplicated write | A block that increments without `RETURNING`, and then reads |
| Reads confirmed by a witness | Any read, while a leader and a query node are cut off together |

**An inconclusive run continues.** With a fixed duration, a slow machine failed tests for lack of evidence. Further rounds
now extend the same history, so they can add evidence but cannot remove a violation.

## What it found

No run showed a lost, duplicated or reordered write, a stale read, half of a schema change or data of a deleted database.
It found these:

| Finding | Seen as |
| --- | --- |
| Refused statements were charged, so debt grew while nothing was admitted | 3 commits in 25 s, at three times the budget; `throttling` was inconclusive |
| A write was admitted for its read and refused at its commit | 17 writes in 80 s; 152 in 100 s after the fix |
| `53400` between Parse and Describe left the statement prepared | `42P05` on every retry |
| A failed `COMMIT` sometimes left the block open | `25P02` for the following transactions, soon after a node's restart |
| A login panicked on a database with several ranges and frequent DDL | `XX000`, about once a minute |
| An upsert saw a concurrent insert in one unique index but not in the other | One `23505` that no serial order gives, in 174,000 operations |
| Span locks deadlocked with row locks on other nodes | All writes of a multi-range database stopped for 2 to 7 s, without any fault; at most 0.23 s after the fix |
| Time in which a query node was paused was charged as work | A pause of 5 s added 204,000 RU to a statement of 4,500, and locked its database out for 60 s. It adds nothing measurable after the fix. |
| A canceled lock request, still queued on the leader, took its lock after the rollback | A counter stopped for 4 s, a lease plus one wait, without any fault. The log said `unresponsive transaction` three times in 25 s. |
| Advisory lock leases depend on the query nodes' clocks | 161 `57P01` while a clock was an hour ahead for 15 s. Exclusion held; the manual now states it. |

Five of these were no violation at all: they showed as too little evidence, a low count or a long unavailability. A check that
reported only pass or fail would have hidden them.

Two findings are not fixed. A disk at 20 operations/s, or about 0.5 s per sync, is below the threshold at which a node gives
up its leaderships, and stopped the writes of one multi-range database for 10 s. And one range's size, which is measured
before a split while writes continue, was logged as negative; range sizes only guide placement.

## Mistakes

- The report first kept five examples per check, and 2,688 `42P05` hid six `25P02`. It now keeps examples of each kind.
- An injected bug that skipped a `DELETE` mattered only if the table shrank through the proxied node, and was missed in one of
  three runs. Each injected bug now has an effect every time, and the test waits for ten of each.
- Final reads retried every error, also one from a schema that an injected bug had broken. They now retry only transient ones.
- After a power failure of the query nodes, two databases seemed unavailable for 15 s. That was the clients' own TCP
  keepalive: all their probes were waiting on dead connections. The unavailability figure includes such waits.

## Not covered

Latency bounds, storage budgets, and the HTTP and WebSocket endpoints. A separate probe of 13 statements over HTTP, each
sent right after a deletion, found that `SHOW` returned a deleted database's stored default for as long as its login was
reused (0.5 s); `TestReusedLoginSeesLifecycleChanges` now covers that. `--read-lease 200ms` passed one
local run of 170 s with kills and pauses, which cannot stop a monotonic clock. The seed fixes each
client's choices but not their interleaving, so a failure is reproduced from its saved history, not from its seed.

## Checks for the faults that needed no node failure

The first version passed every check above, yet broke promises through features that no scenario used. Eight checks were
added. In one run of 20 s with `--no-faults`, the first version had these violations:

| Check | Violations | Cause |
| --- | --- | --- |
| dumps | 6 | The catalog and the rows came from different snapshots |
| savepoints | 69 | The same after `ROLLBACK TO`, or a repeated `nextval` |
| skip locked | 53 | Other scans of the statement were not validated |
| temporary tables | 4 | Acknowledged rows were lost beside `ALTER TABLE` |
| HTTP | 56 | A replaced password was accepted |
| storage budgets | 35 | `TRUNCATE` lifted the budget |
| commits | 345 | Conflicts and budget errors at `COMMIT` |
| deletion, with a new pipeline probe | 39 | A deleted database answered |

The pipelines check passed there; a proxy that drops half of a batch shows that it can fail. With the new lock table, the
deletion scenario also showed that a deleted database's locks blocked its successor for 5 s, which is now a violation.

Real apps with eight concurrent writers and no retry, one run each before and after the lock table. The first three are tests.

| App | Writes | Stored before | After |
| --- | --- | --- | --- |
| Payload 3.90 | 100 creations | 31 (inherited) | 100 |
| Strapi 5.61 | 100 creations | 46 (inherited) | 100 |
| Better Auth 1.7 | 100 sign-ups | 100 | 100 |
| Vendure 3.8 | 100 checkouts of three products | 55 | 100 |
| Directus 11.17 | 100 appends to three lists, beside new columns | 53 | 100 |
| Medusa 2.23 | 24 categories under one parent | 6 | 24 |
| Miniflux 2.3 | 100 feeds, then refreshes beside marking as read | 100 | 100 |

Vendure, Directus and Medusa reported their failures; Payload and Strapi had acknowledged all 100.

## Published results of the first version

All 14 checks passed in these runs at commit `ce57da7`. Afterwards `baltradb range check` found all replicas identical, and
`baltradb db check` found every index of the five busiest databases equal to its table.
[journal/independent-check.md](independent-check.md) lists what earlier runs found.

Each run had five storage nodes and three query nodes, with TLS. The virtual machines had 2 cores of an AMD EPYC each, and
were at least 2 ms apart; their speeds vary.

| | Separate machines | The same, default settings | Network namespaces on one machine |
| --- | --- | --- | --- |
| `workload verify --seed`, `--duration`, `--load-rows` | 22, 300 s, 20,000 | 24, 110 s, 50,000 | 23, 200 s, 5,000 |
| `--max-range-bytes` | 1 MiB | 256 MiB | 64 KiB |
| Faults | The 16 of the [next table](#failover-time) | 7: power loss, pause, partition, slow disk | 17 partitions, 5 kills, 3 pauses |
| Operations; those of unknown outcome | 389,104; 145 | 182,096; 90 | 292,093; 28 |
| Splits, merges, replica moves | 435, 409, 719 | 30, 4, 25 | 2,581, 2,241, 1,200 |
| Most ranges of one database | 18 | 1 | 162 |
| Acknowledged appends; lost | 44,426; 0 | 27,675; 0 | 30,194; 0 |
| Reads of a write that another query node had acknowledged; stale | 107,551; 0 | 66,806; 0 | 69,197; 0 |
| Migrations; loads | 505; 215 | 231; 55 | 353; 226 |
| `53400`; of those, in a database under its budget | 25,645; 0 | 8,347; 0 | 16,698; 0 |
| Refused accesses to deleted databases; answered | 3,458; 0 | 1,428; 0 | 2,618; 0 |

After later fixes to SQL, all 14 checks passed again at commit `9327a1c`, on the separate machines with the first run's
settings and the second run's faults: seed 25, 110 s, 151,321 operations. Its longest outages were 9.2 s on the slow disk, and
15.4 s after all query nodes lost power, which is about the time after which the clients' TCP keepalive finds a dead connection.

In the first run, while one storage node and one query node were cut off from the others, that query node committed
nothing and returned no row to its clients. The other two committed 12,483 operations in the same 11 s.

A power failure here drops the writes that were not synced, but tears no block; only the simulation tears writes. The
history check does not cover the HTTP and WebSocket endpoints or storage budgets.

### Failover time

The longest time in which one of four busy databases acknowledged no write, on separate machines whose storage nodes were
about 90% busy. A fault delays a database only if it hits one of its leaders or lock holders, so the runs differ. The second
column is the first run above. The third is the worse of the second run and of a repetition of the first at commit `1145817`.

| Fault | One run | Worse of two others |
| --- | --- | --- |
| A storage node loses power | 2.0 s | 1.8 s |
| A storage node is killed, and returns with an empty disk | 2.0 s | 1.8 s |
| A storage node pauses | 1.8 s | 1.9 s |
| A storage node gets SIGTERM | Under 0.5 s | Under 1 s |
| A storage node cannot send | 1.7 s | 1.7 s |
| A storage node cannot receive | 1.9 s | 2.1 s |
| No query node reaches one storage node | 3.3 s | Not run |
| A storage node and a query node are cut off | 1.8 s | 3.1 s |
| Two storage nodes and a query node are cut off for 12 s | 1.8 s | 12.3 s |
| A query node is killed | Under 0.5 s | 3.1 s |
| A query node pauses for 17 s | 3.2 s | 1.6 s |
| A disk is limited to 20 operations/s for 10 to 12 s | 0.6 s | 10.2 s |
| Storage nodes lose 2% of their packets, and reorder and duplicate others | 0.7 s | Under 1 s |
| Four clocks jump by an hour, and back | Under 0.5 s | Under 1 s |
| All storage nodes lose power, and are started 2 s later (twice) | 4.1 s, 4.8 s | 5.2 s |

## Published results at `36f3665`

All 22 checks passed at commit `36f3665`, in one run on five storage and three query VMs of four cores, at least 3 ms apart and with TLS.

```sh
baltradb workload verify --seed 41 --duration 120s --load-rows 20000    # nodes: --max-range-bytes 1MiB --merge-delay 2s
```

189,532 operations committed, and 65 had an unknown outcome. None of 20,842 acknowledged appends was lost, through the faults below, 234 splits,
80 merges and 231 replica moves. Afterwards `baltradb range check` and `baltradb db check` found no difference. A power failure here drops
the writes that were not synced, but tears no block; only the simulation tears writes.

The longest time in that run for which a busy database acknowledged no write. Split databases also stalled for 0.5 to 0.9 s between
faults, and once for 1.55 s.

| Fault | Outage |
| --- | --- |
| A storage process is killed | 0.78 s, which misses the target of 0.5 s |
| A storage node loses power; pauses | 1.28 s; 1.18 s |
| A storage node cannot send; cannot receive | 0.67 s; 1.45 s |
| A storage node and a query node are cut off | 1.17 s |
| A query node is killed; pauses | 1.32 s; 1.31 s |
| A disk is limited to 20 operations/s | 1.0 s |
| All storage nodes lose power, and are started 2 s later | 3.65 s |

## Checks of the backup and the controls

All 23 checks passed at `7e72de9` with seeds 52 and 53: 369,236 commits, and none of 30,881 acknowledged appends lost. The nodes were installed from the release archive
as the manual says, and ran the units' command lines as the user `baltradb`, but not under systemd.

| Path or promise | What reaches it |
| --- | --- |
| The event loop | `--event-loop always` on two of three query nodes; their metric showed it |
| Deferred leader syncs, engine writes outside the Raft loop | `durability` and `bulk writes` across power failures. No counter shows how often these paths ran. |
| Batched read confirmations | 30 ms between storage nodes only. The median point read rose from 8 to 55 ms, so leaders confirmed the reads themselves. |
| Early acknowledgment of two-phase commits, lock handovers | `real time` and `serializability` on split databases, through 2,659 leader changes |
| Snapshots, restores, clones | `restores` |
| Suspension, the read-only password, delete protection | A separate client: each control on a new database, then statements, logins and HTTP requests through random query nodes |
| The backup across faults | That client's six logs, whose appends return their commit order. Each clone of a timestamp, and the restored fleet, must hold a prefix within the recorded times. |
| A fleet restore of idle databases | Equal settings of 238 databases, and equal digests of 267 tables |

Not covered: latency bounds, a store outage above 10 minutes, retention, an old copy of a disk, clock jumps, rolling restarts and the load balancer.

The same two runs passed at `cc5b68d`, with 351,461 commits; its fleet restore lacked at most 1.96 s. There a killed storage process
cost 0.35 s on small and 1.51 s on split databases, which also stalled for 1.59 s between faults. One figure per fault had mixed the two
kinds, so they now have a column each. The cause of the stalls between faults was not examined.

| Finding | Outcome |
| --- | --- |
| The S3 client printed a line for each ranged read: 3,219 in a minute of node logs | Fixed in `f1a07f8` |
| The runs at `cc5b68d` missed that a prepared two-phase commit could follow a suspension, which `7e53707` fixed. The client had suspended only idle sessions of one range. | It then also suspended a split database during writes, and compared two later reads. That check was not run against the faulty code. |

Failover times at `7e72de9`:

| Fault | Two small databases | Two with up to 154 ranges |
| --- | --- | --- |
| Between faults | 0.54 s | 1.32 s |
| A storage process is killed (misses the target of 0.5 s) | 0.65 s | 0.55 s |
| The same, and it returns with an empty disk | 0.12 s | 1.39 s |
| A storage node loses power; pauses | 0.42 s; 0.40 s | 1.00 s; 1.01 s |
| A storage node cannot send; cannot receive | 1.19 s; 0.39 s | 1.14 s; 0.77 s |
| A query node is cut off with one storage node; with two | 1.26 s; 0.87 s | 1.49 s; 1.22 s |
| A query node is killed; pauses | 0.92 s; 0.27 s | 1.33 s; 1.56 s |
| A disk is limited to 20 operations/s | 0.10 s | 0.89 s |
| The object store is unreachable for 15 s | 0.57 s | 0.47 s |
| All storage nodes lose power, and are started 2 s later | 4.64 s | 4.77 s |
| All nodes lose power, and are started 4 s later | 15.35 s | 15.46 s |

## The final check

[Guarantees](../docs/guarantees.md#results-of-the-history-check) has the results. The nodes were again installed on fresh VMs from the release archive, and ran the
units' command lines; those VMs have no systemd. The check ran at `fd4a195`, at `d455f7c` after a change to SQL (on the same VMs, with emptied disks), and at
`96b8d43` after a fix to the backup. All had the same seeds and faults, and passed the 23 checks; the first two broke the backup's bound of 10 s. The fleet restore followed a kill of every node and the removal of all data directories.

| Path or promise | What reaches it |
| --- | --- |
| Locks and tokens through handovers | `--no-faults` during a rolling restart, an added node and a drain |
| Existence read before the latch | 36 clients that insert colliding keys and ranges at the same millisecond, beside a deletion of the parent row |
| Scans of decided intents; replaced rows from the scan cache | An update of 8,000 rows that moves a seventh of their keys, followed at once by scans on random query nodes |
| Compressed Raft entries | Those updates and `bulk writes` across power failures, and then `range check` |
| Snapshots through a fleet restore | One every 3 s through all faults. Each must be a prefix of the commits, between its request and its reply. On one machine, 22 snapshots beside `TRUNCATE`, `setval` and restores also survived two fleet restores in a row. |

Not covered: latency bounds, a store outage above 10 minutes, retention, an old copy of a disk, clock jumps, overlapping faults, systemd and the load balancer.

| Finding | Outcome |
| --- | --- |
| From `796df43` on, a pending resolution in a deleted database could answer a read of its successor, because pending keys had no incarnation. A review found it, and a script reproduced it; no history showed it. | Fixed in `3d1b0f5`, with the sibling in which that resolution hid a commit |
| **The backup of the `loaded` database fell behind** by 105 s at `fd4a195` and 132 s at `d455f7c`. The first fleet restore returned the state after 76 of its 107 loads. | [Fixed](backup.md#lag-under-bulk-writes) in `350f442` and `96b8d43` |
| Read blocks in that database took up to 23 s, and once a `COPY` and the DDL behind it 35 s. The likely cause is that a scan examines only 256 keys per reply of those deleted after its snapshot, while writers add more. | Not fixed: 17 s and 12 s at `96b8d43`. There a query node's shutdown also waited its full 10 s for a connection that scanned such a table. |
| An autocommit `COPY` beside DDL got `40001` five times in a local run with kills | A documented exception |
| Of 88 upserts of 10 MB in the memory test at `d455f7c`, one got `57P03`, while slow log writes degraded nodes | Not examined |
| A drain under load took 75, 66 and 60 s. In the first, the last three replicas took about 15 s. | Not examined |

The worst failover times of the two earlier checks, where they exceed the published ones: 0.83 s with an empty disk, 1.07 s after a power loss, 1.30 and 1.93 s
for a node that cannot send or receive, 1.38 and 1.29 s for a killed or paused query node, and 6.39 s after all storage nodes lost power.

### Changed tests

| Test | Judgment |
| --- | --- |
| `TestBackupInS3`, `TestUnreachableStoreStopsNoCommit`, `TestSnapshotsAreAcknowledgedAfterTheirUpload` | Stricter |
| `TestClusterFormsInAnyJoinOrder` | Stricter: no limit rose, and five fell |
| The simulation's blocks, bulk and backup tests; `lock_leases` | As strict, or stricter |
| `waitUntilReclaimed` | The same assertion and deadline, after an upload. A split database's replaced rows now wait for that upload without a time limit. |
| `lock_freeze` | It also covers commits. The product's bound on a freeze rose from 2 to 10 s. |
| The token bucket's tests | Stricter on retries. They no longer require that a repeated runaway causes only one long refusal. |
| `TestPlans` | The same plans. After its `VACUUM`, it no longer counts round trips over unresolved intents. |
| `TestDrainingAQueueInOneTransactionIsLinear` | It tolerates half the quadratic term relative to a job's price, but that price has risen. Not run against quadratic code. |

## Earlier checks on one machine

The checker of an independent tester (a model), which is not in the repository, ran on five storage and three query nodes with ranges of 256 KiB. Each run
took 4 minutes, beside other tests. Neither lost a commit or gave a wrong answer, and each fleet restore matched.

| Faults | Operations | Result |
| --- | --- | --- |
| Overlapping ones from two injectors, with 1 ms of delay, at `b39b07c` | 528,846 | Passed. The backup lagged by more than 10 s during faults. |
| None, at `fa731f8` | 357,062 | Passed. One database stalled twice for about 3 s. |

### Reproductions of reported bugs

The 181 scripts that testers wrote against `b8828e1` ran at `fa731f8` in their original form, beside other tests. [test/bugs](../test/bugs) has their current form, and those of later finds.

| Scripts | Runs | Result |
| --- | --- | --- |
| 60 for losses and security | 3 | All passed twice. In one run `bulk_updates_exceed_backup_lag` lacked 11 s of commits. That commit predates [the present rule](../docs/backup.md#lag) for the lag. |
| 45 for wrong answers | 3 | All passed |
| 76 for crashes, hangs and other promises | 1 | 73 passed. `large_rows_delay_neighbor` is a known issue. `loop_undercharged`, which compares charges with CPU time, measured a ratio of 2.2 to 2.3 against its limit of 2. The third has the [replaced alert](bugs/isolated-database-has-no-alert.md) built in. |
| 158 without their trigger (`--control`); not the SQL files and the three slow ones | 1 | All passed |
