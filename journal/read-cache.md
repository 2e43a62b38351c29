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
