# Send windows, and delays from the round trip

## Problem

At the fleet's load, a node sleeps between requests, and almost every message has its own write call and its own wake-up: 6.3 write calls per
app-mix operation (inherited). The timeouts of 2 and 5 ms had been chosen on loopback. With a round trip of 3 ms, every commit outlasted the
2 ms for which the non-quorum follower's appends were held.

## Measurements

`baltradb testbed --query-nodes 3` with `workload fleet`, six storage nodes and a 3 ms round trip, on 32 cores; three runs each at 15,000 operations/s.
Each row adds to the one above.

| Change | CPU µs per operation | Write calls | Read by key, p50 ms |
| --- | --- | --- | --- |
| None | 632, 619, 570 | 5.3, 5.7, 5.5 | 4.7, 4.2, 4.2 |
| Timeouts follow the measured delays | 620, 604, 550 | 5.5, 5.5, 5.4 | 4.4, 4.3, 4.2 |
| Processors follow the load from one ([not the default](processor-count.md#below-four-processors)) | 525, 529, 513 | 5.2, 5.5, 5.5 | 4.3, 4.2, 4.2 |
| Reads wait for a quarter of the round trip | 512, 493, 458 | 4.0, 3.8, 3.8 | 5.0, 5.0, 4.9 |

On 6 + 3 VMs, one run each, the timeouts and the window together took the write calls from 6.3 to 5.5 at 7,500/s and from 4.6 to 3.6 at 25,000/s. The
nodes' CPU time fell by 2%, which is within the noise there. The tunnels' own time, which follows the packet count, was not measured.

## Decisions

- **Only the requests wait.** The replies to one read of the socket already share a write.
- **Only reads without locks wait.** The first prototype delayed every request by 700 µs. In two of its three undisturbed runs, the app mix's p99 rose from
  about 35 to 590 ms, probably because transactions on a hot row held their locks for longer. Any other frame takes the waiting ones along.
- **Raft messages have no window.** Adding one gave 466 and 436 µs against 433 and 441, and the same write calls: a node's appends are spread over too many peers.
- **The round trip is the shortest of eight pings.** The duration of calls includes lock waits and the window itself. On loopback the window is off.
- **A connection needs 0.3 further calls per window.** With 40 query nodes and 80 storage nodes, most connections have fewer, so the window helps
  such a fleet only together with affinity.

Not built: smaller or separately scheduled large entries in the Raft loop.

## Fast networks

Below a round trip of 1 ms there is no timed window. With 64 clients a query node then made 0.7 writes to storage per read, because an idle processor runs the flusher at once. Timers
had [gained nothing](transport.md#larger-batches) there. So from eight calls in flight, a ping follows each write of reads, and the next reads wait for its pong. That needs no timer, and a reply that waits
for a lock delays nothing. The pong shares a packet with the replies.

| With the window, relative to without; [60 turns in one cluster](cpu-profile.md#method) | Query node's CPU time | Cluster's | Throughput |
| --- | --- | --- | --- |
| Read by key | 0.96 | 0.97 | 1.09 |
| App mix | 0.97 | 0.99 | 0.98 |

In separate runs, the writes to storage per read fell to 0.3 with 64 clients, and from 0.3 to 0.1 with 256.

## An event loop for the storage node

A prototype ran the storage node's accepted connections as coroutines of one polling loop. Five storage VMs and 40 query VMs served
25,000 operations/s, in two runs each:

| Connections on the loop | Storage CPU µs per operation | Read by key, p50 ms |
| --- | --- | --- |
| None | 208, 219 | 21, 20 |
| Requests, polled every 750 µs | 219, 221 | 22, 28 |
| Also Raft messages and confirmations, polled at once | 230, 216 | 27, 30 |
| All of those, polled every 750 µs | 217, 224 | 23, 35 |

It gained nothing, and was not kept. The network became slower during the second series, so the latencies say little.

## A send period for the event loop's requests

### Problem

The event loop sent its storage requests after every batch, about 1,000 times a second. Each such write wakes the leader and its confirming voter, and a write with a commit starts a
Raft round with two log syncs. In one cell at 6,500 operations/s, an operation made 2.6 write calls, of which 1.15 answer clients.

### Options

Three storage nodes and one query node, 3 ms apart, shared six cores of a busy machine with the generator. `workload fleet --databases 1200 --active-percent 75 --connections 3200 --steer` ran once per rate,
and a switch in shared memory chose a variant at random for each turn of 0.5 s. The figures are medians of 16 turns at 6,500/s, and of 10 at 10,000/s.

| Variant | CPU µs per operation at 6,500/s | Write calls | CPU µs at 10,000/s | Write calls |
| --- | --- | --- | --- | --- |
| A write per batch | 281 | 2.58 | 204 | 1.87 |
| **Requests every 2.25 ms** (2 ms at 10,000/s) | 261 | 1.94 | 203 | 1.76 |
| Requests every 3 ms | 252 | 1.90 | 207 | 1.69 |
| Polls every 1.5 ms, in place of 0.75 | 262 | 2.19 | 208 | 1.85 |
| Both of the last two | 246 | 1.83 | | |

At 10,000/s the one worker was saturated, so its batches already took 1.6 ms.

### Decisions

- **The period is three polls, or three quarters of the round trip.** A statement's next request then leaves two periods after its last, or 4.5 ms at 3 ms. With a period of one round trip it would take 6 ms.
- **Slower polls were rejected,** because they delay each step of a login.
- **Logins and a session's first reads do not wait.** They take the waiting requests along.
- **Commits and locking reads wait too.** Nearly every batch has one, so exempting them would leave no period. A block holds its locks about 0.75 ms longer per statement.
  The batches of a hot row run outside the loop, and do not wait.

### On a separate machine

Three cells ran at once on ten cores each, for 15 s after a warm-up of 18 s, in three alternating runs. The host was overcommitted during the first. The read cache no longer served these databases, and busy batches were shorter.
The later commit also has the prefetches of [cache-misses.md](cache-misses.md#in-the-event-loop) and a [larger memtable](write-cost.md#write-amplification-of-small-writes), which was then removed.

| Load, round trip | Commit | CPU µs per operation | Write calls | Read by key, p50 ms | First query, p99 ms |
| --- | --- | --- | --- | --- | --- |
| 10,000/s, 3 ms | Without | 318, 270, 247 | 2.25, 2.20, 2.15 | 7.1, 6.8, 7.0 | 23.6, 17.9, 18.2 |
| | With | 270, 266, 236 | 1.83, 1.82, 1.79 | 8.3, 8.3, 8.8 | 18.7, 18.9, 18.6 |
| 6,500/s, 3 ms | Without | 337, 299, 279 | 2.27, 2.41, 2.50 | 7.9, 6.8, 6.3 | 23.8, 17.8, 16.4 |
| | With | 276, 298, 268 | 1.96, 2.01, 1.96 | 8.5, 8.6, 8.3 | 18.8, 19.1, 18.2 |
| 10,000/s, 0.4 ms, where the loop is off | Without | 397, 394, 364 | 2.99, 3.52, 3.61 | 2.6, 1.9, 1.7 | 21.0, 8.2, 8.0 |
| | With | 389, 395, 372 | 3.05, 3.17, 3.54 | 2.1, 2.0, 1.8 | 10.9, 9.7, 9.6 |

**This misses the targets of 170 µs and 1.6 write calls.** In the two undisturbed runs, the period saved a fifth of the write calls but at most 4% of the CPU time, and added 1.8 ms to a read.
It stays for the packets, which on VMs cost CPU time outside the nodes.

### No older mechanism became redundant

| Turned off in one steered cell | With it | Without it |
| --- | --- | --- |
| The send window at 1,500/s, where the loop is off | 787 µs, 5.1 write calls | 916 µs, 7.1 |
| The leader's [deferred log write](raft-log.md#fewer-syncs-and-wake-ups-across-a-network) at 3,000/s; the primary's share | 131 µs | 139 µs |

The loop in place of the window at 1,500/s took 724 and 757 µs against 889 and 795, but a read's p50 rose from 4.7 to 6.2 ms, so its threshold is unchanged.
At 0.4 ms and 10,000/s, the loop with polls every 250 µs took 284, 264 and 255 µs against 288, 277 and 304 on a busy machine. In the quietest pair a read's p50 rose from 2.7 to 4.5 ms, so it stays off there.
The ping window serves fast networks, and the leader's batched confirmations serve connections that are not steered. Neither was measured again.
