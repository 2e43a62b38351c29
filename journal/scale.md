# Bottlenecks of large clusters

The current figures are in docs/scale.md. This is what limited them, in the order found.

| Size | Symptom | Cause | Change | Result |
| --- | --- | --- | --- | --- |
| 60 nodes, one machine | 2.15% idle CPU | Every one-way heartbeat looked unanswered, so it drew a ping and a pong | Ping a message-only connection every 4 s | With the next row, 1.81% |
| 60 nodes | 252 connections per node, and rising | Two load polls per interval to random nodes, each kept for 10 minutes. At 3,000 nodes that is 4 TLS handshakes/s and 2,400 connections | Polls back off to 8 s while nothing moves and skip peers; control connections close after 10 s | 165, most left over from forming |
| 60 nodes | The first three nodes held 257 replicas each before any moved | Initial splits are instant and moves are paced | A node with 12 leaderships stops splitting until some have left | Peak of 103; the number of moves (1,250) and the time (25 s) did not change, against my expectation |
| 3,094 nodes | About 17 joins/s; splits timed out after 10 s | Node and range IDs came from counter rows, locked across two round trips and a commit | Sequences, which the leader serves from memory | Not measured at this size |
| 3,094 nodes | Handshake timeouts at the join addresses | Each new node exchanged the whole membership with every join address, and those one-core nodes were directories too | One address at a time, until the view is populated | Not measured |
| 3,094 nodes | One `status` failed | No directory answered, and the listing gave up although the cached map was enough. Why none did is not known | The listing continues without one. Directories are also in distinct failure domains now: the lowest IDs tend to be on one machine | Not measured |

## What remains

- **One packet per message.** With 80 × 40 connections, coalescing has nothing to coalesce, and a read costs a request,
  a confirmation round and a reply. The test network's tunnels used more CPU than the nodes, so they set the ceiling of
  376,000 operations/s. Leases would remove the confirmation; fewer pairs would restore batching.
- **Creation.** Each database of the workload costs about 10 to 20 ms on a query node, 29% of it in the parser and 14%
  in binding multi-row INSERT statements. PBKDF2 alone is 0.7 ms. Without a schema, an oversubscribed machine reached 4,250/s;
  that says little about the ceiling.
- **Membership is O(nodes) in memory** on every storage node, and in each periodic full exchange.

The run on 1,000 machines did not happen: starting them takes about 11 minutes, and the time for it was lost to a
failure of the build machine.
