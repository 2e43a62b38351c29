# Where an idle database's first query spends its time

## Problem

Its p99 was 6.6 to 8.0 ms on a quiet cluster, against a target of 4.

## Steps

Timestamps around each socket call of the generator, at 200 first queries per second beside 500 steady operations, on a quiet 32-core virtual
machine. This is the middle one of three runs, in µs. The p99 of the whole was 6,000, and the median 3,300.

| Step | p50 | p99 | Work in it |
| --- | --- | --- | --- |
| The generator starts the operation | 85 | 1,227 | |
| TCP connect | 157 | 406 | |
| Startup message | 152 | 1,339 | One write |
| First SCRAM message | 382 | 1,561 | The header and the catalog from storage |
| The client's PBKDF2 | 1,254 | 2,798 | 4,096 iterations in pgx |
| Last SCRAM message | 259 | 1,548 | Decoding the catalog, and the session |
| The join | 750 | 2,396 | Planning, and one request to storage |

- The client's PBKDF2 is 38% of the median. Even steps without work have a p99 of about one PBKDF2, which suggests that the generator's
  threads wait behind each other's hashing. That was not proven.
- In a profile of the query nodes on a busy machine, 40% was system calls and futexes, 14% planning, 4% decoding the catalog and 4% growing stacks.
  The join has one plan, and makes no probe.

## Changes

| Change | Gain | Outcome |
| --- | --- | --- |
| The generator sleeps on a timerfd, which holds no processor, and starts another network poller before PBKDF2 | p99 9.7, 6.7, 6.1 → 6.1, 6.3, 6.0 ms | Kept; it applies to every system under test |
| The catalog is decoded during the client's PBKDF2 | Login, p50: 0.97, 1.05, 1.11 → 1.11, 0.94, 1.09 ms, so none that shows with this small schema | Removed later, because a client without a password [held the result](bugs/login-holds-catalog-before-password.md) |
| A kernel time slice of 100 µs (`sched_setattr`) in the generator, or in all processes | p99 6.6, 5.7, 5.9 → 10.2, 6.4, 5.3, and 6.7, 6.4, 8.2 ms | Not committed |
| Huge pages for the heap | p99 12.2, 5.3, 5.6 ms; 6% less CPU under viral writes | Not committed |
| The same, resident before their use | p99 6.4, 6.2, 5.0 ms; 5% less CPU | "Allocate from prefaulted huge pages", removed by "Remove the huge pages of the heap" |

On a busy host, faulting one huge page took 8 ms on average and up to 26 ms. The prefaulting call holds the lock of the address space, and Pebble's
allocations waited up to 21 ms meanwhile.

## The test did not test one range

A new cluster splits its key space during its first seconds. `workload noisy` chose its names before that, so a run that started with the
cluster had 70 of its 1,013 databases in the viral database's range, and printed only a warning. It now waits until the range count is stable.

## The floor on one machine

A Go program without a database made the same exchanges: a TCP connect, four round trips of one byte, PBKDF2, and in two of the round trips
a call from the server to two further processes. At about 200 per second, its median was 2.2 ms and its p99 3.8 and 4.0 ms, on six reserved cores of a busy
machine. On three 8-core VMs, its p99 was 3.0, 4.5 and 5.2 ms. So the target of 4 ms is about the cost of the wake-ups on these machines. baltradb adds 0.9 ms to the median.

**Wrong guess:** that the quiet p99 had regressed since `540daa6`. In turn with that program, `70d0565` had 4.9 and 9.2 ms, and `540daa6` 5.6 and 9.4.

## In the fleet shape

With 40 query nodes 3 ms from storage, the quiet p99 had risen from 15–19 ms at `540daa6` to 23–27, and that of the steady databases from 22 to 31–37.
A log of every storage request, with a round trip of 10 ms to separate round trips from noise, showed four causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| The leader [batched confirmations](read-confirmation.md#batches-on-a-busy-leader) | The join took 32 ms, and 15 with a voter | A session's first four transactions are exempt, also from the send window. That includes every HTTP request. |
| The leader changed its preferred voter after any late answer, and refused the other | 11% of logins named the other voter, and took 37 ms against 13 | The leader accepts both |
| A block's second `UPDATE ... RETURNING id` skipped its confirmation, and then sent a request only to confirm | Six round trips in the app mix's transaction, which decides the steady p99 | It ends like a blind update without `RETURNING`: five round trips |
| A new range or term had no cached voter. After a split, the two sides overwrote each other's for up to 1 s. | By reading the code | The query node derives the voter from the route and a known boot ID. A voter of the wrong range makes the leader attach its routes. |

p99 in ms, in three alternating runs of `scripts/isolation.sh noisy` on a quiet machine, before it had a warm-up. The first two changes act on the first
query, and the second and third on the steady databases. They were not timed separately. [The benchmarks](../docs/benchmarks.md#the-noisy-test) include the fourth.

| Viral traffic | First query, `ca9083a` | With the first three | Steady, `ca9083a` | With the first three |
| --- | --- | --- | --- | --- |
| None | 25, 20, 23 | 16, 17, 22 | 33, 28, 29 | 25, 26, 27 |
| Reads | 37, 35, 29 | 36, 28, 28 | 29, 29, 28 | 25, 24, 24 |
| Inserts | 32, 28, 29 | 26, 22, 23 | 31, 29, 28 | 25, 26, 25 |
| One hot row | 28, 29, 28 | 22, 22, 21 | 28, 28, 27 | 26, 24, 24 |

Not built:

- Exempting every light database from batches. By calculation, half of a Zipf fleet's reads would then cost two more packets.
- Answering the first SCRAM message without storage, which would hide a round trip behind PBKDF2. Salts are random and stored in the header.

## Round trips and CPU time of a login

With TLS, a first query makes seven round trips to its client: TCP, the request for TLS, TLS, the startup message, two for SCRAM, and the query. The read of the header already overlaps the fourth. None was removed.

| Option | Outcome |
| --- | --- |
| `sslnegotiation=direct` in issued URIs | Not built. It saves one, but libpq before version 17 rejects the parameter. Clients can add it. |
| A cleartext password inside TLS | Not built. It saves one, but with `sslmode=require` any intermediary could obtain the password. |
| Send the SASL request with the server's TLS Finished message | Not built. It saves one only if the client is farther away than storage, and a cancel request over TLS would get an unexpected reply. |
| Derive salts from the name, so that the first SCRAM reply needs no storage | Not built. It hides at most the client's PBKDF2, and a node cannot know whether a stored verifier has such a salt. |
| A session's first four reads bypass the event loop | No gain. In three alternating runs of the testbed, the median was 11.8, 11.5, 10.7 ms before and 11.8, 11.4, 13.5 after, and the p99 25, 26, 17 and 19, 20, 27. It is "Keep a session's first reads out of the event loop", which a later commit removes. |

In a profile of a connection storm, the TLS handshake was 3.2 s of 5.9: X25519 1.2 s, ML-KEM 0.9 s and the signature 0.4 s, all in Go's library. The gain in the p99 came from [rarer collections](heap-headroom.md#rare-collections-on-query-nodes).
