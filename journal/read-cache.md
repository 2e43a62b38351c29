# A read cache on query nodes

**Problem.** Every read went to its database's leader. That limited one database to about 100,000 reads/s, and evaluation and Pebble reads took 41 of the
189 µs that storage spent on an operation of the app mix (both inherited). A cache must not weaken the guarantee that a read sees every earlier commit, and must not depend on a clock.

## Options

| Option | Decision |
| --- | --- |
| Cache results, and invalidate a database at each commit | Rejected. The simulated hit rate is 0 to 11% (inherited), because 15% of the operations write. |
| Cache rows on demand, updated by a stream | Rejected. The simulated hit rate is 38 to 97% (inherited), and scans need a record of the cached gaps. |
| Copy whole databases; the leader queues changes for each subscriber, and a check drains that queue | Not built. It was the prototype's design. Every event that refuses a read (deletion, suspension, a table lock, an empty token bucket) needs its own record in the stream, the leader needs state for each query node, and a node pays for changes that it never reads. |
| **Copy whole databases; a check names the databases that have a waiting read, and pulls their changes** | Built. The leader keeps one buffer per database and nothing per reader. It tests the header, the locks and the bucket at each check, for 0.3% of the cluster's CPU time, so those events need no record. |
| One check per range, as an ordinary request | Used only where the leader confirms by itself. A batch has about six reads, in as many ranges. |

Whatever is unusual makes a check answer "unavailable", and the read then takes the old path. So the cache produces no error of its own, and delays, refusals and lock waits are still written once.
The copy is read through `mvcc.Reader`, so filters, joins and prices are written once too. On a burst of 1,000 request units, four queries were admitted 758, 552, 375 and 395 times without the cache, and 759, 554, 377 and 395 times with it.

The stream follows the engine, not the order of versions. A two-phase commit enters it chunk by chunk as it is resolved, and a check passes only while the database has no intent. A schema change is an
ordinary write of the catalog, so it keeps the copy.

## The model

`internal/readcache/model_test.go` explores all 919,523 states of two leaderships, two commits, two loads and two reads, in 1.4 s. Its events are a failover with an unaware old leader, a split within a term, DDL, a
deletion or restore, a staged two-phase commit that aborts or is overtaken, an eviction and a gap. It finds a violation for each of eleven omitted rules. Two of them are easy to miss:

- The leader's eviction of an idle database must end its stream. A new view of the same leadership would otherwise write past it.
- A read must demand the version that its check returned. The copy can be dropped and loaded again from a deposed leader between the check and the read.

## Mutants of the code

| Removed | Caught by |
| --- | --- |
| The wait for the check, which still runs in the background | `TestClientHistory`, in 6 of 8 seeds, five of them by the real-time check |
| The voter's confirmation | None of those 8 seeds. A cut-off leader steps down before the next commit unless it is also paused. `TestCachedReadsOfDeposedLeader` was added, and fails in 3 of 4 seeds. |
| The test for intents | None of those 8 seeds. `TestReadsSeeAnUnresolvedCommit` was added, and fails. |

## Measurements

`baltradb testbed` had one query node and three storage nodes, which shared four cores of a busy machine with the generator. One binary alternated between `--read-cache never` and `auto`, and measured for
about 10 s. "One database" is `workload noisy --modes reads` at 20,000/s without a runaway. "App mix" is `workload fleet` at 9,000/s over 300 active databases of 20 users, after 14 s of warm-up. No answer was wrong.

| Workload | Round trip | CPU µs per operation, without | With | p50/p99 in ms, without | With | Reads per check |
| --- | --- | --- | --- | --- | --- | --- |
| One database | 3 ms | 63, 67, 60 | 57, 58, 56 | 7.1/20, 9.2/20, 6.2/17 | 10.7/26, 9.5/29, 7.5/20 | 15 to 20 |
| One database | 0.4 ms | 90, 90, 93 | 82, 89, 80 | 5.9/30, 1.8/6.1, 2.2/12 | 1.5/6.7, 1.6/7.6, 1.4/5.1 | 11 |
| App mix | 3 ms | 180, 179, 179 | 184, 179 (a third run failed to start) | 5.9/30, 6.7/37, 6.1/37 | 7.1/36, 6.6/34 | 2.8 |
| App mix | 0.4 ms | 230, 240, 236 | 224, 240, 231 | 1.6/9.6, 1.8/9.9, 1.7/9.7 | 1.6/11, 1.8/14, 1.7/8.8 | 1.7 to 2.3 |

- **The app mix gains no CPU time,** so the cache does not meet the efficiency targets. The prototype had found about the same (186 against 189 µs). Two or three reads share a check, and those already shared their packets. The checks, the reads of the
  copies and their upkeep take 7% of the profile, which must be about what they replace.
- **One database's reads cost about a tenth less,** and its leader gets a ninth of the requests. That is the reason for the default, because the leader limited such a database. The growth with the number of query nodes has not been measured.
- **At 3 ms their latency is higher.** With a pool of 256 connections, which is barely enough for that rate, the p99 was 48, 246 and 266 ms, against 116, 27 and 72 ms. The table has 600 connections there. The likely cause is that the reply wakes only a round's owner, so the
  other reads pass the event loop's queue a second time.
- A first rule sent a check at once while fewer than three checks were in flight. At 0.4 ms that gave four or five reads per check, and 1.6 to 2.0 socket writes per read, against 1.3 to 1.4 without the cache. Counting the reads in flight instead gave 1.45.

The constants that decide on loads and drops are estimates from the tree's benchmark (1 µs per lookup and 4.6 µs per write among 50,000 rows). They have not been tuned on databases of realistic sizes.

## Independent test

Two history checks under faults (336,000 operations) and 7,448 comparisons with an uncached query node found no wrong read. Three other defects were fixed. Each figure is from one run on a busy machine.

| Trigger | Cause and fix | Without the cache | Before | After |
| --- | --- | --- | --- | --- |
| 300 connections read a 12 MB row on a node of 1 GiB | Each statement held its uncharged result while it waited for a slot. Results above 512 KiB now come from home. | 299 MiB at the peak | 897 | 328 |
| 2,500 point reads after a 100 MB table is dropped | `storage_bytes` omits the dropped rows, which each free load read. A load now ends at twice the size that its misses pay for. | 1.6 s of CPU time | 4.9 | 1.7 |
| `OFFSET 40000` | The copy visited each row, where storage counts pages, and the statement paid that CPU time. It now counts leaves. | 11 request units | 50 | 8 |

Prices still differ: an index scan that joins 500 rows costs 44 request units instead of 30, and scans of 10 kB rows cost 15% less.

## Not built

- **Leases on the cache.** With `--read-lease`, a check needs no voter, but still takes its round trip. A read without one needs the leader to know the holders, and commits that wait for them, which this design lacks on purpose.
  The prototype bounds that gain at 62 to 35 µs per read (inherited).
- **Removing the confirming voter and the send windows.** The check itself uses that voter. Logins, locking reads, and the reads of large or new databases still use both.
