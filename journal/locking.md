# Locks for transaction blocks

## Problem

Generated apps are written for `READ COMMITTED` and never retry. Payload and Knex swallow an error at `COMMIT`, so optimistic
validation lost writes that the app had acknowledged. Inherited, at `540daa6` with 8 clients: Payload stored 31 of 100 creations
and Strapi 46, migrations beside traffic failed 9 times in 20, and 12% of blocks on disjoint rows failed. Serializability is a
promise, so conflicts had to become waits. The earlier remedy, [lanes](explicit-transactions.md#lanes), began only after an eighth
of a class had failed.

## The inherited model

A discrete-event model with unlimited CPU, one range and no failover reproduced the two apps' failure rates (69% and 58%, against
69% and 55% measured). It suggested five rules: locks carry filters and fields; reads start in an update mode that is learned per
statement; one mutex per database admits blocks until their class has proved safe; a deadlock is first broken by letting a reader
pass a write lock; and idle readers lose their locks. Each cell gives failures in percent (s: at a statement, c: at `COMMIT`), then
commits per second, at 2/8/32 clients. All are inherited.

| Workload | `540daa6` | Two-phase locking | Only the mutex | All rules |
| --- | --- | --- | --- | --- |
| Payload | 7/9/18c; 40 | 0; 60/50/51 | 0; 40 | 0; 60/131/175 |
| Strapi | 0/9/18c; 50/34/35 | 0/51/86s; 44/29/8 | 0; 32 | 0; 58/105/104 |
| `max(position)` | 14/9/16c; 700/850/880 | 0; 720/1350/1510 | 0; 790 | 0; 720/1320/1460 |
| Find or create | 0; 1100/2880/9720 | 12/27/49s; 1020/2380/5720 | 0; 1230 | 0; 1100/2770/7610 |
| Checkout | 0.1/4/15s; 460/720/530 | 0.1/4/31s; 460/700/420 | 0; 390 | 0.1/0.1/0.2s; 430/400/400 |
| sysbench `oltp_read_write` | 12/11/19c; 133 | 1/28/70s; 200/420/310 | 0; 123 | 0; 123 |
| TPC-B | 0; 520/1950/4610 | The same | 0; 444 | 0; 510/1750/3230 |
| Migration beside traffic | 99/94/92c | 0 | 0 | 0 |
| A block awaits another connection's write to a row that it read | 100c | 100c after 10 s | 100c | 100s after 5 s |

The model's next idea, to commit a block at an earlier version, would rescue the last row. It needs every snapshot read tracked,
and is not built.

## The rules against simpler ones, on a cluster

`baltradb testbed --query-nodes 2 --storage-nodes 3 --round-trip 0s baltradb workload contention --clients 8,32 --duration 3s`, one
run each, at about `59f12ea`. Other tests kept the 32 cores busy, so rates vary up to twofold; the failure rates are the finding.
Each variant switches rules off in `locktable` or `fields`. A cell gives failures in percent, then commits per second, at 8/32
clients. Only `540daa6` failed at `COMMIT`.

| Pattern | `540daa6` | Plain two-phase locking | Always the mutex | All rules |
| --- | --- | --- | --- | --- |
| `payload` | 48/58c; 34/31 | 0; 25/25 | 0; 21/21 | 0; 27/36 |
| `strapi` | 50/65c; 32/23 | 58/92; 15/7 | 0; 19/17 | 0; 47/45 |
| `max-position` | 41/25c; 248/239 | 57/88; 229/164 | 0; 233/290 | 0; 733/803 |
| `find-or-create` | 0/1.6; 1172/2961 | 72/74; 192/603 | 0; 540/532 | 0; 1614/4587 |
| `checkout` | 3/19; 335/235 | 57/90; 49/8 | 0; 179/176 | 0.4/3.7; 183/179 |
| `disjoint-rows` | 13/20c; 319/291 | 0; 309/85 | 0; 396/424 | 0; 1089/2402 |
| `read-modify-write` | 0; 806/1044 | 51/88; 21/5 | 0; 559/409 | 0; 925/998 |
| `tpcb` | 0; 1032/3101 | 0; 761/1151 | 0; 206/190 | 0; 912/2050 |

| Without | What changes |
| --- | --- |
| The mutex | `checkout` fails 8/69%, and `strapi` 0/5%. |
| Update mode | `strapi` fails 7/25%, `max-position` 2/9%, `find-or-create` 1/4%, `checkout` 6/5%, `read-modify-write` 3/9%. |
| Filters and fields | No more failures. `disjoint-rows` falls to 301/223, and `strapi` to 19/15. |
| Readers that pass a write lock | No more failures, because the victim is replayed instead. `payload` stays at 22/23. |

The mutex alone is the simplest rule without failures, but it costs TPC-B nine tenths of its throughput. So all the rules stayed. The
comparison showed three defects in them:

- **`checkout` failed 3.7%.** One block in twelve is an unsafe pair, so 32 safe ones in a row came by chance within a second, and then
  all 32 clients deadlocked at once. A class that has had a pair now needs 256. Then 0 of 1,967 failed. A later run of one second still failed 25 of 276,
  because the very first 32 blocks have no pair one time in twelve. Each block is now compared with the previous 32 in place of 8.
- **TPC-B lost a third.** Its last statement inserts into a table without a key. That needed no request before, and now took a round
  trip for the write lock while the block held the branch row. Home now reports the indexes in which no read was ever locked, and
  such an insert leaves its lock to the commit: 3,147/s. The price is that the first block ever to read that table can make a
  `COMMIT` wait.
- **`payload` ran one block at a time.** I guessed that the mutex never ended, but it had. The last statement joins `tags` to the rows
  that every block inserts, and update mode was learned per statement. So the blocks queued for the tag, new writers overtook them
  at the table that mattered, and each reader waited for a whole new block. Learning per statement and index gave 61/50. The model's
  131/175 is not reached.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| Where are a split database's locks? | In each range; all at home | At home. Every commit passes home anyway, one wait graph finds all deadlocks at once, and splits move nothing. A split database pays one more round trip per read. |
| How does a block know that its locks are intact? | Validate at each statement; a token of the lock table | A token. Validation stays in the one-phase commit, where it is cheap. It caught the first bug below. |
| Planned leader change | A grace period in which holders lock again; store the table | Store it in the log before the transfer. A grace period stalls every writer, and is either long or unsafe. |
| An `UPDATE`'s write lock | A second request once the new row is known; a tentative lock with the row lock | Tentative, refined by the next request. Until then it can delay a filtered reader needlessly. |
| A request that arrives after its unlock | A marker per transaction, with a timer; a ring of finished IDs | The ring, which needs no timer. |
| A reader behind an idle writer | Wait 5 s and fail; continue at its snapshot | It continues after 1 s, if it has only read. |
| Is a confirmed prediction permanent? | Yes, as modelled; it decays | It decays after 4,096 executions, or one rare write would serialize a read for good. |
| `NOWAIT` and `SKIP LOCKED` | Wait for the mutex; skip it | They skip it. Job queues hold their blocks open for long. |

## Bugs on the way

| Found by | Bug |
| --- | --- |
| Validation, as 0.5% of `job-queue` commits | A read kept a lock from its earlier attempt, and a commit was applied between its snapshot and its reply. |
| The split layout | The client widened its own list of locks, and took that for a granted span lock. `SKIP LOCKED` returned a row through a stale index entry. |
| The history check | The locks of a deleted database blocked its successor of the same name. |
| `TestRandomBlocks` | A demoted update lock was requested again forever. Owners from a stored table queued for the mutex again, in a deadlock that no edge showed. Verified conditions were not validated after lost locks, nor kept as reads after a rollback. |

`TestRandomBlocks` replays each history on a serial model. Of twelve safety checks that I deleted in turn, it found eight. The other
four, about leases and the order of proposals, now have scripts in `concurrency/testdata` or a test of the table.

## Counters in blocks

A block that increments a counter held its row from the update's reply to the arrival of `COMMIT`: one storage round trip and one to
the client, or about 300 blocks per second at 3 ms. I had rejected updates without a lock because a later read of the row would fail
the block. With the new table that read can just take the lock then, so a blind update that is a patch now holds only a lock that
its kind shares, and the commit applies it. The write buffer holds a placeholder, which made savepoints and scans work unchanged.

It starts after 64 waits in an index. Used always, it would cost TPC-B's account, which is read again, another round trip. On
`baltradb testbed` with 256 clients, `tpcb` on five branch rows reached 2,715 commits/s.

The simulation then found three ways in which `COMMIT` could fail without a fault, in 7 of 400 seeds:

- A deferred lock made the committing block a deadlock's victim. It is now the last choice.
- An idle reader had lost its locks, and its only write sent no request. Only a block that home knows as a writer defers a lock.
- A planned transfer failed every block with a pipelined read, though the value that it had read was in the log before the stored lock
  table. The table now lists the last leaderships that ended that way.

## What an independent review found

5,600 random groups of three to five concurrent transactions each had a serial order on PostgreSQL. The faults were elsewhere:

| Fault | Fix |
| --- | --- |
| `DROP SCHEMA` with 5,000 tables locked each index, every lock was compared with every other, and neighbors stalled for 0.8 s. | Many spans become one. The neighbors' slowest query took 72 ms on a loaded machine. |
| A row lock on an absent or unwritten row, an escalated lock, and DDL on another table made others wait without limit, as if PostgreSQL would. | Only the coordinator knows which rows it did not write, so its heartbeat lists them. |
| A block that read only `pg_class` in a statement never sent that lock, and failed at `COMMIT`. | The statement's confirmation carries it. |
| An empty table was not stored, so a later leader imported an older one, and committed blocks made others wait for 4 to 8 s. | An empty table replaces a stored one. |
| Two of my rewritten tests could no longer fail for their faults. | They lose their locks, or overlap, again. |
| An assignment of `NULL` passed a deferred addition, which then failed at `COMMIT`: 3 in 30,000 blocks. | Such a patch waits. |
| A commit in flight ended after its locks were stored for the next leader, where they stalled the database for 1.25 s. | It waits for that leader. |

A new leader also had to learn again that a class is safe, which left a viral counter 2 s behind. It now infers that from the stored
table. That change exposed one more bug in the simulation: a block whose write lock a reader had passed lost all its locks in the import.

## Every way in which `COMMIT` could still fail

A random test ran eight clients without retries for 25 s, beside a DDL statement every 40 ms. Its blocks mixed 21 kinds of statement,
among them `random()` and cursors, which no replay can hide. At `b891bcc`, 92 of 7,112 blocks got `40001` at `COMMIT`. With the first four
fixes below, 0 of 11,771 did, in two runs. Reading the code found most causes; the history check found the handovers.

| Cause | Options | Choice |
| --- | --- | --- |
| A statement's catalog locks waited for the next request, which was the commit. | A request per such statement; make DDL wait for every writer | The request. It would cost TPC-B's last insert a round trip, so the query node remembers such records per class of block, and locks them with the first statement. |
| Every function, type and schema counted as read, but none was locked. | One more lock in every block; a lock of the whole catalog in such DDL | The latter, which costs blocks nothing. |
| An autocommit `COPY` held no lock, and any DDL failed it. | Run it as a block; lock the table and adopt unrelated changes | The latter. As a block, a large `COPY` would exclude every other writer. |
| Deferred additions overflowed together. | A fixed margin; an exact bound | Each lock carries its patch, and home admits one only if all apply in every order. That also replaced the special case for `NULL`. |
| `lock_timeout` and the 5 s limit applied to a deferred lock at the commit. | | Neither does. |
| A merge stored only its left range's locks, and a slow node's transfer stored none. | | Both store them. |
| A stored table was frozen for 300 ms, but a transfer can take 500 ms and a merge 1 s. | A longer time; freeze until the operation ends | Until it ends, so a refused transfer no longer stalls the database. Imported leases are whole again. |

The simulation also found a dirty read. A statement read a proposed value, a planned split dropped that proposal, and the statement then
committed in two phases. Its registration named no snapshot, so the new leader took the value for durable.

## Failures at statements

`strapi` failed 4.6% in one of three runs of 3 s. In eight runs of 8 s with 32 clients on a busy machine it failed 42 of 2,011. I logged each
deadlock's locks, and found two causes.

| Change | Failed blocks |
| --- | --- |
| A cycle through the unconfirmed update lock of a settings read demoted all of both blocks' update locks, also the one on `max(order)`. Now the unconfirmed ones go first. | 9 of 1,502 |
| At about 256 rows the planner moves `max(order)` to another index, one category at a time. Two blocks then held update locks on different indexes for the same result. A query with several plans now also locks a key made of its text and parameters. | 0 of 2,429 |

Keeping the first plan in blocks would only have moved that change to a larger table. The second plan walks the index of the order,
and a lock on index entries has no filter, so from then on all categories share one queue. That, and 1 ms of client time for each of 18
statements, bounds the pattern near 50 blocks per second.

Eight clients that ran `SELECT *` and then `INSERT` beside `ADD COLUMN` failed 6 to 13% with `40P01`. The migration excluded writers
first and then waited for readers, and the replayed block saw another column. In the other order, 0 of 2,967 failed.

A write lock that reaches home only with the commit never confirmed a prediction, so a procedure that commits in a loop deadlocked once
its first 32 transactions were over. The commit now confirms it.

## Round trips of a split database

By my count, a block held a contended row of a split database for 13 round trips. Each row adds to the one above. Commits per second with 32 clients,
four query nodes and 3 ms to storage, in one run of 6 s each, which includes admission. The first two ran together on a busy machine.

| Change | `read-modify-write` | `insert-counter` | `tpcb` | Autocommit inserts beside idle readers: p50, p99 in ms |
| --- | --- | --- | --- | --- |
| `b891bcc` | 36 | 34 | 49 | 43, 277 |
| A tentative write lock with the row lock; a read beside its lock request; waiting for a resolution in place of doing it; idle readers lose their locks after 160 ms | 57 | 53 | 85 | 44, 270 |
| The version with the decision | 63 | 72 | 83 | 49, 221 |
| The reply before the resolution | 64 | 63 | 107 | 31, 188 |

What remains is the protocol: lock, read, register, prepare, decide and resolve, of which three are replicated. Logging a small commit's writes
at home would remove the first two steps of the commit, and is not built.

For `UPDATE ... RETURNING` on one row I found nothing to remove. The client must see a durable value before it sends `COMMIT`, so the row is held
for one round trip to storage, one to the client and one replication.

## What these changes cost

`b891bcc` and `8d16732` ran alternately on a quiet machine, three times each. The latter also has unrelated changes, and its runs waited 3 to 12 times as long
for the host's processors. I did not find which change, if any, causes the losses: four versions on a busy machine varied threefold.

| Per second, 32 clients | `b891bcc` | `8d16732` |
| --- | --- | --- |
| `scripts/compare.sh tpcb` | 3,609, 3,537, 3,736 | 3,357, 3,118, 4,271 |
| PostgreSQL in the same runs | 2,417, 2,309, 2,159 | 2,401, 2,133, 2,651 |
| `checkout` | 322, 311, 315 | 242, 251, 281 |
| `disjoint-rows` | 2,999, 2,831, 2,892 | 2,482, 2,349, 2,423 |
| `insert-counter` | 4,751, 4,914, 5,078 | 4,282, 3,920, 4,208 |
| `payload` | 75, 65, 64 | 74, 80, 85 |
| `strapi`, failed blocks | 6 of 553 | 1 of 556 |
| `tpcb` through 40 query nodes | 1,134, 1,157, 1,173 | 1,219, 1,198, 1,207 |

TPC-B reaches 1.4 to 1.6 times the peer there, and misses the target of 2. A block is four storage requests and seven replies to the client. In a profile on a
busy machine, the query node had 63% of the cluster's CPU time, and spent 36% of that in system calls. The leader's critical sections, which include
the lock table, had 3%.

The one `strapi` failure did not recur in 2,772 blocks with logged deadlocks, so its cause is unknown.

## Leader changes in quick succession

One database ran imports of 4,200 rows beside `ALTER TABLE` and `TRUNCATE`, while its leadership moved about six times a second. In one
of four runs, two statements waited for 12 s and got `57P03`. A lock owner without a coordinator expired as soon as the transfers stopped.

| Cause, from reading the code | Change |
| --- | --- |
| A decision that was admitted before the freeze could be proposed after the table was stored. The next leader imported its locks, and each further import renewed their lease. | The decision checks the freeze when it is proposed. |
| The coordinator counted the time since its first lost lock table as an outage. | That reply restarts the count. |

The fault was too rare to confirm either change by a run. The script `handover_decision` and `TestLongLockWaitOutlastsLostLockTables` fail without them.
The handover was [redesigned later](lock-handover.md).

## A refusal that was taken for an outcome

`TestCommandPassesWithoutFaults` failed 13 of 70 times with three to six copies on a busy machine. The import of the
`temporary tables` scenario got "concurrent schema change" at `COMMIT`, mostly after 1.1 to 1.4 s. No write was lost.

| Attempt | Result |
| --- | --- |
| Guess: the stored lock table was too large, or the stale locks above | Wrong. The tables had under 1 KB, and the rate was measured after that change. |
| Guess: the lease of 1.25 s expired | Wrong. A log of expired owners was empty in three failed runs. |
| Tracing the coordinator's requests | 65 runs passed, and one was stopped after 70 s. Why the trace hid the fault is unknown. |
| Tracing the lock table | The block requested all of its locks again every 50 ms, and others passed in between. |

A block without reads commits with the newest version that its query node knows. A new leader refuses that version as too old if a span of
the range has been reclaimed since, and replies with a current one. `findOutcome` took that version for a stored outcome, and released the
locks. The repeated commit then found them lost, and started over with the old version, until other DDL committed in a gap.

The refusal now keeps the locks. The script `commit_too_old` fails without the change, and the test passed 48 of 48 runs with it.

## Blocks against DDL, pair by pair

The random DDL test had missed two causes, because its statements were too alike. A matrix of 26 open blocks that cannot be replayed and 31 migrations
gave 72 `40001` at `COMMIT` in 806 pairs at `ca9083a`, and none at `be3b9de`.

| Cause | Fix |
| --- | --- |
| Adding or dropping a foreign key changes the referenced table, but waited only for that table's writers. | It waits for its readers too. |
| `DROP TABLE a; CREATE TABLE a` counted as hiding a name, although neither statement did, so nothing had waited. It also failed an unrelated `COPY`. | A name is hidden only if its other holder still has it. |

An autocommit `COPY` that violates a unique key also got `40001` in place of `23505` if the existing row was updated meanwhile. A violation now reads only the key's existence.

## Three more faults

| Fault | Options | Choice |
| --- | --- | --- |
| Four bulk statements with cascades took turns as the deadlock's victim until their timeouts. | The oldest always wins; a repeated victim locks the whole database; repeated victims share one mutex | The mutex, from the third restart. Age would override the choice of a victim whose replay is invisible, and the database lock would queue everyone behind one idle writer. |
| A rolled-back `LOCK TABLE` or DDL left a read lock on the whole table, because reads under it take no locks of their own. | | The release lists the block's reads, and only those stay locked. |
| `SKIP LOCKED` skipped a row just after another session's `ROLLBACK` had returned, in 14 of 300 runs. | | A block with row, write or table locks waits up to 250 ms for their release. |

## What each mechanism earns

One binary at about `4495944` switched each off in turn: `workload contention --clients 32`, one query node, six cores, three alternating runs of 3 s (6 s in the first row).
The cells are medians in commits per second. Runs of one variant differ by up to a third, and a few by more.

| Without | Setting | With; without | Outcome |
| --- | --- | --- | --- |
| Readers that pass a write lock | No delay | `payload` 68; 27. `strapi` failed 0; 17 of about 1,000. | Kept |
| Deferred patches | 1 ms | `tpcb` 1,851; 1,242. `insert-counter` 2,065; 1,218. | Kept |
| Deferred locks of inserts | 1 ms | `tpcb` 1,851; 1,576 | Kept |
| Tentative write locks | 1 ms | `tpcb` 1,851; 1,676 | Kept |
| The early exemption of blocks without visible reads | 1 ms | `tpcb` 1,851; 1,715 | Kept |
| Waiting for a resolution | Many ranges, 3 ms | `tpcb` 123; 93. `read-modify-write` 59; 39. | Kept |
| The read beside its lock request | Many ranges, 3 ms | `tpcb` 123; 128. `checkout` 18; 15. `disjoint-rows` 228; 251. | Removed in `f4d40d9` |

The longer lease of large commits went too, since their requests travel in fragments between the heartbeats.

One mechanism was added. A locking read of a split database now takes its value from a resolution that is still being replicated, so a contended row passes on
after two replications. `tpcb` rose from 82, 121 and 111 to 152, 153 and 133 at 3 ms, and from 222, 468 and 333 to 459, 571 and 493 without delay. One range
stays several times faster, because there the increments take no row lock. That would need patches in intents, and is not built.

The independent check found a wrong answer in that shortcut. Proposals are indexed by relative key, so a deleted database's resolution could answer a read of its successor.
Such a resolution could also hide the successor's commit from a locking read, which was an older fault. The script `resolution_of_deleted_database` has both.

sysbench's `oltp_read_write` ran 52 blocks per second with one client and 49 with 32: the dumps show every other block waiting for admission. Its profile has no hot spot
beyond system calls, at 32% of the query node. In TPC-B the lock table has about 4% of the cluster's CPU time, and system calls 30% of the query node's. I changed nothing for either.

The locks may cost TPC-B and the app mix 10%. These runs of `scripts/compare.sh tpcb many-tenants` alternated on six cores of a busy machine, with 32 clients for 5 s. **TPC-B's median
lost 19%,** over all changes between the two commits. At `9407d36` a quiet machine had shown 2%.

| Per second | `540daa6` | `870a386` |
| --- | --- | --- |
| TPC-B | 3,897, 3,888, 3,589 | 2,957, 3,133, 3,445 |
| App mix | 12,499, 11,687, 13,796 | 11,834, 13,193, 15,189 |

In one pair of profiles, at `540daa6` and `3d1b0f5`, a TPC-B block's CPU time rose from 397 to 436 µs on the query node, from 211 to 241 µs on the busiest storage node, and from 92 to 193 µs on
the other two. Most of the loss is thus outside the lock table, and I did not find its cause.

Three consecutive periods of 5 s after `pgbench -i` suggest it: the loss is confined to the first, which shares the cores with the load's resolution and
its base image. These are three alternating runs on four reserved cores, in transactions per second.

| Period | `540daa6` | `81333f7` |
| --- | --- | --- |
| First | 2,151, 1,767, 2,461 | 2,211, 1,546, 2,381 |
| Second | 2,431, 2,420, 3,066 | 3,140, 2,680, 3,580 |
| Third | 3,089, 2,330, 3,006 | 3,353, 3,093, 3,449 |

Two earlier pairs had 3,805 and 2,567 against 2,033 and 1,974 in the first period, and 3,345 and 3,063 against 3,578 and 2,872 in the third.

`strapi` had no failure and no deadlock's victim in 3,332 blocks of 48 runs, so the cause of its one earlier failure remains unknown.

## The size of the code

The locks were meant to leave less code than the mechanisms that they replaced. **They left almost three times as much.** These are the lines outside tests of the Go files directly in
`kvclient`, `kv/message`, `storage/concurrency`, `storage/locktable`, `sql`, and the packages that were split off from `sql`: `transaction`, `hotrow`, `command`, `portal`, `compiler`,
`schema` and `output`. Each file counts under its main job.

| Job | `540daa6` | `ca9083a` | `f4d40d9` |
| --- | --- | --- | --- |
| Conflicts: locks, lanes, escalations, leases, read sets, validation, retry and replay | 1,871 | 5,139 | 5,363 |
| Backup, restore and snapshots | 0 | 1,668 | 1,755 |
| Budgets and overload | 317 | 1,362 | 1,400 |
| Hot rows | 410 | 1,435 | 1,447 |
| The rest: sessions, commands, reads, commit protocols and their encoding | 10,674 | 14,174 | 14,429 |

Lanes, soft locks, the separate shared locks, deadlock reports between nodes and the coordinator's escalation and upgrade are gone. `sql.Session` has 47 methods in 5 files, down from 195 in 29. Three
bounds on size remain, for the lock table, the coordinator's list of locks and its read set. The lock table alone is as large as all conflict handling was, which was
short because it returned `40001` wherever this code waits. Each rule that I switched off, apart from the one above, cost failures or throughput.
