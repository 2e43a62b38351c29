# A fixed limit on the backup's backlog

This replaces [the forecast of the link's rate](backup-lag.md).

## Problem

The forecast held a database's commits whenever its backlog was expected to reach the store later than 8 s. Inherited figures, at 83917fea:

- It caused 20 bugs, each fixed by one more special case: trusted rates, rate probes, held uploads, an exemption and a bound on that exemption.
- With 60 ms per PUT, a writer of 20,000 inserts/s had a p99 of 995 ms, because no database was trusted with more than 2 MiB/s.
- A bulk setup stopped for good. Small backlogs exceeded 4 s of the measured rate, so every commit waited and every upload became urgent. Urgent uploads made small objects, which kept the measured rate low.
- A held commit was evaluated again every 500 ms, was sent again with its rows, and sent 12 heartbeats per second.

The rule measured a rate that its own waits lowered. It also could not keep its promise, since no measurement predicts a link.

## Decision

The lag of 10 s is a target with an alert. What must not be lost waits for its own upload, as before, and `restorable_through` reports the rest.
Backpressure only bounds the bytes at risk: 256 MiB of logged changes per node.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| Who waits | While the sum is above the limit, each database above an equal share of it | Water-filling picks the heaviest more exactly, and needs a sort. Holding all would stop a node's small apps for one import. |
| What counts | Backlogs above 1 MiB. A small writer therefore takes no lock of the node, and compares one integer. | Counting all needs an entry per active database, with a sweep for evicted ones, and changes no decision about a small writer. |
| Base images | Do not count | A clone of 5 GB would hold its first small commit for minutes. |
| When | At the first request that writes or locks a row | At the commit, a waiter holds row locks, and its waiters count toward lock timeouts. After the commit, `statement_timeout` or a new connection bypasses it. |
| Where | For 500 ms at home, and then on the query node, where a database's waiters share one request | At home only: every waiter sends its rows again twice a second. |
| A new leader | Inherits the size from the usage record, which most commits write anyway | Starting from zero: the isolation of a heavy writer is itself a new leadership. It remains so below cluster version 7. |
| A failing store | The existing detection of outages and stalls, and a minute without an upload of the database | A limit on the lag: on a slow link, the oldest change of a full backlog is always old, so nothing would ever wait. |

The limit is 256 MiB so that one round of 4 s and one upload fit at about 50 MB/s. A backlog of 8 MiB starts its upload at once.

No acknowledgment waits after its commit any more, except for a required upload. That removes the deferred waits of hot-row batches, and the repetition of holds for resent, fenced and sequence requests.
The shortened stall detection, which asked other nodes, served only to release small commits sooner, and is gone too.

The first version exempted every insert into a table with a `serial` or identity column. Its `nextval` request takes the table's lock, so the commit counted as that of a transaction that already writes.
An independent tester found it with 60 such writers, which committed 1,274 rows in 8 s above the limit. That request now waits too.

## Tests

internal/backup/backlog_limit_test.go and test/bugs/backup/backlog_limit_holds_only_heavy_writer check the new rule. The cases that lost a cluster 11 s after a commit now lose it as soon as `restorable_through` has passed the commit.
Those whose only subject was a measured rate or the order of held uploads are deleted.
