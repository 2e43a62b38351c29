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
of shares would put a storm's first connections ahead of later neighbors. A forged PROXY header [can put a storm first](bugs/forged-proxy-headers-outrank-neighbors.md), unless `--trusted-proxies` is set.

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

## Waiting without a goroutine

In a run with a collector trace, the p99 was 2.7 ms when quiet, 5.5 to 18 ms in storm seconds without a garbage collection, and 78 and 156 ms in those with one. Each waiting connection had two
goroutines, whose stacks every collection scanned. An execution trace showed the collector's worker and assists taking about half of the processor, with accepts and key exchanges nearly stopped.

A SQL connection now waits as a callback, and reads its server name from the ClientHello's bytes. HTTP connections still wait on the goroutine of `net/http`, and a WebSocket keeps its three.
The runs below alternated, with storms of 10 s. The machine's load average was 30 to 105 on 32 cores, so the quiet p99 was 4.3 to 9.5 ms.

| Storm | Measure | With goroutines | Without |
| --- | --- | --- | --- |
| 1,500/s from its own address | Pooled p99, ms | 218; 242; 313 | 16; 28; 19 |
| | First queries' p99, ms | 420; 485; 573 | 110; 56; 112 |
| | CPU time of a collection, ms | 89 to 153 | 50 to 76 |
| 4,000/s from its own address | Pooled p99, ms | 453; 1,147; 971 | 14; 81; 97 |
| | Pooled errors of 40,000 | 204; 3; 59 | 0; 0; 0 |
| | Failed first queries of about 510 | 78; 9; 50 | 0; 0; 0 |
| 1,500/s, all attributes shared | Pooled errors | 404 | 46; 112; 231 |
| | Failed first queries | 142 | 120; 115; 98 |
| 700/s, all attributes shared | Errors of the neighbors | | 0 |
| 1,500/s, all attributes shared, two cores | Errors of the neighbors | | 0 |

## Attempts that were not kept

The first five ran with goroutines, once each. That version's p99 at 1,500/s from another address varied from 28 to 346 ms between runs, so they show only large effects.

| Attempt | Result |
| --- | --- |
| Yield until the processor is idle, for up to 5 ms per step and 1 ms per accept | A p99 of 664 ms, against 346. |
| Sleep for 20 ms between steps while the collector marks | 66 ms, against 28. The same between accepts gave 100 ms. |
| 256 unauthenticated connections in place of 3,125 | 24 ms, against 28. It would close most of a legitimate burst. |
| Both of the last two | 10 ms, with 40 to 55 ms of CPU time per collection. This pointed to the waiting connections. The sleep needs a private variable of the runtime, and would last for seconds on a large heap. |
| X25519 without ML-KEM, all attributes shared | 64 first queries still failed. It gives up post-quantum secrecy. |
| One turn in 32 for frequent logins, all attributes shared | 72 and 94 first queries failed, against 115 and 98. Pooled errors were 169 and 224, against 112 and 231. |
| Steps of 128 MiB in [the heap's headroom](heap-headroom.md), in place of 32 MiB | Two collections in the storm in place of three, and a p99 of 18 and 117 ms, against 28 and 19. |
| X25519 without ML-KEM or tickets, and the storm's logins refused right after their key exchange, at 2,500/s with all attributes shared | 85 of 239 first queries failed, against 150. With one yield per step it was 89, and pooled statements failed too. This is about the least work that tells the databases apart. |
| Fewer allocations in a login | Not built. Of 55 MB/s, the TLS handshake allocates at least 65%, and SCRAM with the session 4%. |

## What remains

- **The p99 misses its target of twice the quiet one.** It is 3 to 5 times that at 1,500/s. With [smaller connections](idle-connections.md) and [more headroom](heap-headroom.md#rare-collections-on-query-nodes), a storm of 8 s had one collection.
  In one pair of runs, the quiet and storm p99 went from 3.3 and 15 ms to 2.2 and 11, and that of first queries in the storm from 54 to 31. On a busier machine it was 10 and 46 ms. Twice the growth rate of the headroom did not avoid that collection.
- **A storm that shares every attribute cannot be told apart.** Above the node's rate of key exchanges, the new connections of its neighbors fail too.
  In a profile of that case, handshakes had 51% of the processor, statements 27% and logins 2%, so no order of the queue can serve all of them.
  The expected failure is test/bugs/containment/connection_storm_fails_neighbor_logins. In two runs, 128 and 150 of 239 first queries failed at 2,500 connections/s.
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

## After a stall

During a stall every pool grows to its limit. A pause of a primary for 1.3 s caused 11,500 logins on a node of two cores, and 7,500 to 8,100 sockets were closed without an error (inherited).
An app that connects for each query got a fifth of its peak rate at twice the capacity, and pools of 10 that filled a node refused 54 to 62% of the first queries (inherited).

| Change | Reason |
| --- | --- |
| Logins always precede key exchanges, three to one. The class of frequent logins is deleted. | It wasted seven of eight key exchanges of such an app. |
| For every other admission, the number of open connections with the same name, up to 16, is added to the rank. | After a stall all pools are equally rare, so a database's first connection ranked like another's tenth. A connection without a name counts as 16. Adding it always was a mistake: when 2,500 idle databases connected at once, the growth of the neighbors' pools waited behind all of them, for a p99 of 3.2 s in that second, against 0.8 s before and 0.9 s now (one run each, on a busy host). |
| Steps get a fifth of the processors, counted at 350 µs each, however long the yields take. | With up to six yields for each step, a saturated node of two cores made about 230 logins a second, and requests waited for seconds on their pools' new connections. In one run each of a paused primary at 7,000 statements/s on a busy host, 6,015 pooled statements failed on 83917fea, 4,053 with the other changes, and none with this one too. |
| SQL connections that wait for a key exchange can use the room of missing sessions. | They are about to become those sessions. Raising the limit for all was not built: a connection that has started its handshake can hold over 64 KiB and a goroutine. |
| An eviction ends the connection's waits, and its owner reports `53300`. | It closed the socket under the owner. The socket is still closed after 1 s if the owner has not done that. |
| A full node replaces an idle session of a larger pool. | A reserve for first connections only moves the limit: enough databases with one idle connection fill it. The first version chose the longest idle of 256, because node-postgres closes its own after 10 s, and throws if the server does. |
| A login's cost survives the refusal of its first statement. | A pool that reconnects after each `53400` paid nothing. While all statements are refused it is still only delayed: 20 logins a second cost 160 RU, which would keep a smaller budget in debt for ever. |

In single runs on a busy host, that app completed 848 queries/s against 176, and none of 670 first queries failed on the full node. One pooled neighbor then got `57P05`, so only a first connection may now replace one that was used in the last 15 s.

**Taking the longest idle session was a mistake,** because it spares the pools that fill the node, which are in use. In an independent test on a node for 100 sessions, one database had 87, and a node-postgres pool at its defaults had 3 that it used every 3 s.
A first connection replaced one of the 3, and that app's process ended. The order is now: idle for 15 s, then the larger pool, then the longer idle time. A small pool can still lose a session if all larger ones are in transactions.
The choice also raced with the victim's next statement: 4 of 767 replaced sessions had had a successful `BEGIN`. The state is now checked again under the mutex with which a statement publishes its start, and no statement starts after a fatal interrupt. That gave 0 of 727.

**A reserve for steps was committed as a9bb5547 and removed.** With up to six yields for each step, a saturated node of two cores makes about 230 logins a second, and requests wait for seconds on their pools' new connections.
The reserve admitted one step for each 350 µs of a fifth of the processors' time, however long the yields took. In one run each of a paused primary at 7,000 statements/s on a busy host, 6,015 pooled statements failed on 83917fea,
4,053 with the changes above, and none with the reserve too. But a step that costs more than assumed lengthens the yields, which admits more steps, of ever worse ranks. With an RSA key of 8,192 bits
(`containment/forged_proxy_headers_outrank_trusted_proxy`), 3 to 7 of about 20 neighbors failed in each of three runs, and none in four runs without it. Leaving out the first yield did not help.
A reserve has to be charged the steps' measured time, as in [the one scheduler](one-scheduler.md). It [returned with the certificate's measured cost](collection-tail.md#a-reserve-for-the-queue).

**Not every refusal can have an SQLSTATE.** It has to follow the key exchange. If that is a share *h* of a connection's cost, answering everything at twice the capacity leaves a goodput of (1 − 2*h*) / (1 − *h*),
which is zero at the *h* of about a half in the profile above. An `ErrorResponse` in reply to `SSLRequest` would come before the server name is known, so it could not spare the neighbors. A connection that is refused
before its key exchange therefore gets a TLS alert.

### On a quiet machine

83917fea and a commit with the changes of the slots, the shedding and the logins alternated three times. **That commit still had the reserve,** so the gain of the rest alone is not known from these runs.
A query node had two cores, three storage nodes two, and the generators two. Five such clusters ran at once. Requests timed out after 5 s, and answers were not checked.

| Scenario | Figure | 83917fea | Changed |
| --- | --- | --- | --- |
| 50 apps in request loops | Reports' p99, ms | 904; 1,000; 5,000 | 421; 280; 277, and 14 to 117 in the seconds after the first two |
| | Pooled p99, ms | 32; 13; 13 | 37; 38; 117 |
| 4,000 connections/s of one app | Its queries per second | 189; 188; 176 | 680; 760; 777 |
| | Pooled p99, ms | 15; 18; 14 | 79; 28; 24 |
| The same with the neighbors' name and source | Failed first queries of about 310 | 113; 133; 137 | 152; 176; 155 |
| | Failed pooled statements of 16,000 | 81; 100; 65 | 160; 202; 115 |
| A paused primary at 10,000 statements/s | Closed sockets | 6,625; 6,184; 5,764 | 0; 0; 0 |
| | Other failed pooled statements of 60,000 | 1,403; 1,614; 1,410 | 1,664; 3,526; 1,087 |
| | Failed reports of about 110 | 8; 12; 8 | 37; 54; 14 |
| The same with full pools | Failed pooled statements | 8,789; 17,588; 4,081 | 8,833; 13; 0 |
| Idle pools fill the node | Refused first queries of about 700 | 413; 389; 462 | 0; 0; 0 |
| | Pooled statements with `53300` | 129; 112; 164 | 35; 53; 53 |
| 2,000 small apps, at the node's capacity | Failed first queries of 1,200 | 228; 252; 172 | 0; 0; 0 |
| | Failed reports of 600 | 213; 306; 272 | 322; 142; 117 |
| A primary that is paused for 170 of every 320 ms | `53000` | 0; 0; 0 | 0; 0; 0 |

An app that now completes more work takes more from its neighbors. Where it shares their name and source, finishing its logins leaves fewer key exchanges for theirs.
