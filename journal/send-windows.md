# Send windows, and delays from the round trip

[Request rounds](request-rounds.md) have since replaced both windows.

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

While the [event loop](event-loop.md) is on, its paced polls replace the window for its sessions.
