# LISTEN and NOTIFY

**Problem.** Job queues and socket.io need `LISTEN`. A notification must arrive once and in commit order on any query node, through failovers, and an idle range must stay quiet.

## Options

Only the last was built. The others were rejected from their code, without measurements.

| Option | Result |
| --- | --- |
| The session sends to its peers after the commit | A crash in between loses the notification, and senders have no common order. |
| The read cache's change stream | It is in the leader's memory, ends with each failover, split or merge, and serves only databases in one range. It would need a durable log behind it, which then suffices alone. |
| The backup's change log | It exists only with a backup store, and a reader would scan every write. |
| A log keyed by commit version | A two-phase commit is decided after commits with higher versions, so a reader's position could pass it. After a merge, a neighbor's expired epochs would look like a gap. |
| A log keyed by a serial per database, which the usage record stores | Chosen. A gap is a missing number, and needs no clock or inference. |

## Details

- An empty poll is not charged, because any charge makes the leader replicate the usage record every 10 s.
- A transaction without writes commits its notifications separately and without validation, so a `READ ONLY` block gets no new `40001`. A hot-row batch is the exception:
  its forwarded statements need their outcomes in the same commit.
- Listeners share whole replies, so a backlog costs one reference per listener and reply, and not one per notification.

## Measurements

`BenchmarkNotificationLatency` in `test/e2e` holds 10,000 listeners in 10 databases. One run, with the clients and all five nodes on two cores of a
busy machine, and no added delay. Both latencies start at the intended send time of `NOTIFY`.

| Listeners per channel | Notifications/s | Commit p50, p99 (ms) | Delivery p50, p99 (ms) |
| --- | --- | --- | --- |
| 1 | 200 | 2.8, 9.3 | 2.9, 9.0 |
| 10 | 200 | 2.7, 8.3 | 2.8, 8.4 |
| 100 | 20 | 4.2, 13.0 | 4.8, 12.6 |
| 1,000 | 2 | 11.3, 16.7 | 17.6, 36.1 |

Up to 100 listeners per channel, delivery ends with the sender's own commit. With 1,000, the p99 is 19 ms after it, which misses the target of one round trip plus 5 ms.
The 1,000 writes and the clients' reads share the two cores there, and were not measured separately.

## Tests

`TestTransactionalBehavior` gives the same results on PostgreSQL 17. Two mistakes in the history check showed in its first full run. Its injected bug rewrote a trigger
that is created before the proxy is active, and its listeners failed the rolling upgrade with the documented `0A000`. They now wait for cluster version 5.
