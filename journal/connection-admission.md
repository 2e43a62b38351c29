# Admission of connections

## Problem

A query node started every TLS handshake at once, while statements waited for an idle processor. One app that connected for each query made 84 to 97% of its
neighbors' requests fail (inherited). `workload overload --scenario connection-per-query` reproduced that on 808e25a9: at 1,500 connections/s, 99% of the neighbors'
statements failed in three of three runs, and they still failed 5 s after the storm.

The database's name is encrypted, and the key exchange that reveals it is the expensive part. In one profile of the new code, it took 1.50 s of the 1.72 s of all session starts.

## Options

| Option | Result |
| --- | --- |
| A token bucket per database | Not built: the name arrives too late, and a client without the password could empty the bucket. |
| A fixed rate of handshakes | Not built: it needs an estimate of the capacity, and leaves idle the CPU time that could find neighbors among unidentified connections. |
| Fair queues, nested by name and by source | Not built: either order has a hole. A serverless app has many sources, and a client without a password can invent names. |
| **One queue, ranked by how common a connection's attributes are** | Kept. |

The attributes are the peer's address, the source address and port of a PROXY header, and the TLS server name or, for a login, the database. A rank is the sum of their
shares in the last second's arrivals. A value that everyone has adds the same to every rank, so any one attribute that differs separates a neighbor from a storm. Counts in place
of shares would put a storm's first connections ahead of later neighbors. A forged PROXY header only changes the order, so the header needs no list of trusted proxies.

Key exchanges and logins are separate steps. The logins of a database with an eighth of all logins get one turn in eight while key exchanges wait. That holds the connections of an app with
bounded concurrency, which slows it down. Within a rank the newest step goes first. The dispatcher admits one step per two processors, and then yields through the network poller.

## Measurements

One query node on one core, one storage node, 300 pools at 4,000 statements/s, 50 first queries/s, ECDSA with the hybrid key exchange, and a storm of 5 s. Three generator processes ran the pools, the first
queries and the storm. Compilers shared the cores, so the quiet p99 varied from 0.9 to 12 ms. Cells with one value are single runs.

| Storm | Pooled errors of 20,000 | Pooled p99, quiet and storm, ms | Failed first queries of 263 |
| --- | --- | --- | --- |
| 808e25a9, 1,500/s | 19,815; 19,799; 19,783 | Timeouts | 256; 255; 257 |
| 1,500/s, all attributes shared | 0; 124; 2 | 12, 24; 6.8, 1,696; 1.1, 43 | 31; 78; 47 |
| 1,500/s from its own address | 0 | 1.1, 14 | 0 |
| 4,000/s from its own address | 0 | 3.7, 232 | 0 |
| 4,000/s offered, all shared, at most 1,000 open | 0 | 1.5, 21 | 0 |
| 1,500/s by HTTPS | 0 | 0.9, 78 | 0 |
| 1,500/s by WebSocket | 0 | 1.2, 176 | 0 |

The first version yielded once per step, and accepted four connections per yield. It failed 217 pooled statements at 4,000/s from another address, and 172 with 1,000 open connections. Three yields
and two accepts gave none. Those two changes were measured together, and the later runs had a higher scheduling priority than the compilers.

## What remains

- **The p99 misses its target of twice the quiet one.** In a run with a collector trace, it was 2.7 ms when quiet, 5.5 to 18 ms in storm seconds without a garbage collection, and 78 and 156 ms in those with one.
  The waiting connections raise the marking time from 83 to 244 ms. They should wait as bare sockets, without a goroutine or TLS state. Dropping them sooner would speed up a bounded client's retries.
- **A storm that shares every attribute cannot be told apart.** Above the node's rate of key exchanges, the new connections of its neighbors fail too.
- Accepting a connection and reading its ClientHello costs about 130 µs. Beyond the rate that this allows, connections wait in the kernel's backlog, in order of arrival.
- Steps are counted and not timed, so an RSA certificate gets a larger share of the CPU. That was not measured.

## Limits

A quarter of `--memory` holds connections, at 48 KiB each (43 KiB is inherited). A few databases could fill that, so the last tenth is for small pools. Connections that have not authenticated
have a limit of their own. Refusing the newest would let silent sockets lock everyone out.

The first version closed the oldest. That gives every connection a lifetime of the limit divided by the arrival rate. An independent test stalled 2,000 connections/s before the password, from
another address, on a node with a limit of 1,024. Three of three logins with round trips of 300 ms failed, and none on 808e25a9 (`containment/unauthenticated_clients_evict_neighbor`).

| Connection to close | Result |
| --- | --- |
| The one with the highest rank in the queue | Not built: a stalled connection has no step, and a lone arrival in a quiet second has the highest rank. |
| The oldest of the largest group with equal attributes | Not built: a serverless app has many sources, and so no large group. |
| **The oldest whose attributes are not rarer than the mean of the set** | Kept. None of the three logins fails. |
