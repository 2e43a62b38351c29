# Logins of HTTP requests

**Problem.** Neon's HTTP driver sends the password with every query, and 14 of 49 surveyed apps use nothing else. Each request
read the header from storage before it ran its statement, so it took two round trips where a connection takes one.

| Option | Finding |
| --- | --- |
| Read the header while the statement runs, and hold back its output and commit | Saves the latency, but not the request, and needs a goroutine for each |
| Make a password change a schema change, so that home rejects a cached login | Exact, but fails transactions that have changed the schema, and a statement runs before its first request |
| Reuse the header for 0.5 s | Chosen at first, and removed later (see below). A password change must be in force within 1 s |

Only the password can be stale. Every statement still checks the incarnation and the schema version at home. If either has
changed before the session's first commit, the request starts over with a real login, so a deleted database gives `28P01` and a
new one of the same name works at once. A password that the reused header rejects is checked against a fresh one.

The same commit gives HTTP connections the raw socket calls of `rawio`, and builds the parser of `options` once.

Reads by key, four cores of a busy machine, two alternating runs of 3 s. The gains of the three changes were not separated;
storage's is that of the reuse alone.

| Connections | Before: per second, CPU µs of storage and query node | After |
| --- | --- | --- |
| 1 | 1,565, 241 and 675; 1,336, 282 and 783 | 1,501, 211 and 579; 2,335, 134 and 394 |
| 64 | 19,539, 29 and 148; 15,266, 36 and 193 | 29,647, 18 and 99; 23,936, 21 and 129 |

Most of what remains over a TCP connection's 47 µs is `net/http` and the new session.

## The reuse is removed

A replaced password worked for 0.5 s, which is wrong when the reason for replacing it is a leak. Every request now reads the
header. This also removed four special cases from the session.

## A query runs while its password is checked

Reading the header first cost every request a round trip. Now a request whose credentials were valid before starts at once, on
the earlier header, while the current one is read. Its output waits for that check. So does every statement that writes, locks,
or calls a volatile or user-defined function, and every domain check, whose functions the plan does not list. If the password,
incarnation or schema has changed, nothing has happened yet, and the request fails or starts over.

`bin/baltradb testbed scripts/http-latency.sh`, 3 ms from storage, median ms of three alternating runs on an AMD EPYC:

| Statement | Header first | Overlapped |
| --- | --- | --- |
| Read by key | 7.61, 7.37, 7.50 | 4.02, 4.11, 4.05 |
| Insert with a serial key | 18.63, 18.27, 18.50 | 18.54, 18.57, 18.60 |

A write still pays for the header's round trip, and every request still sends that request to storage.
A plain insert's first request is its commit, so only a password check at home could save that round trip. That was not built: the check would also
have to cover sequences, and batches of a hot row that commit on another query node, and a request could start over only if it had certainly not committed.

## Floods of refused requests

**Problem.** A refused request is charged to no budget. With wrong passwords for one database on 2,000 connections, another
database's first HTTP query took 2.3 s (inherited): all PBKDF2 runs shared one queue.

| Option | Finding |
| --- | --- |
| One scheduler share per name | A flood of distinct missing names gets one share each |
| One share for all missing names | During such a flood, the response time reveals which names exist |
| Reject logins of a name after some failures | Anyone can lock a database out |
| One queued run per existing name, no run for a missing one, 20 ms for every failure, and errors above a rate delayed by up to 1 s | Chosen. A connection causes one refusal a second, and a correct password waits for one run per flooded database |

During floods on 2,000 connections, other databases' first HTTP queries took 3 to 9 ms, for wrong passwords, distinct missing
names and throttled requests alike (single runs). The flooded database's own first correct password waited 1.6 s, behind the
wrong ones; once it is cached it does not wait.

## SASLprep

libpq could not log in with 8 of 13 unusual passwords (inherited). PostgreSQL checks prohibited characters before it normalizes,
and RFC 4013 after. `preparePassword` agreed with PostgreSQL 17's `pg_saslprep` on 1,198,050 inputs: planes 0 to 2, 14 to 16
and part of 3, each code point in three contexts. Cleartext checks also try the RFC's form, for verifiers that were stored before.

## Keep-alive connections in the event loop

**Problem.** A statement of a page cost 1.8 times as much over HTTP as from a pool, against a target of 1.15. `net/http` starts a goroutine per request to notice a disconnection, and cannot use the event loop.
The check of the password added a goroutine and a request to storage.

| Option | Outcome |
| --- | --- |
| Another HTTP server for the whole port | Not built: the admin API and WebSockets use `net/http`, and no library runs in the event loop. |
| **After a successful query, take the connection from `net/http`, and return it for any request that is not a short, plain query** | Chosen. The parser accepts only the strictest form, so `net/http` still decides every unusual or invalid request. |
| **Home's replies to reads, and the read cache's freshness checks, carry a digest of the verifiers, the incarnation and the schema version** | Chosen. A confirmed reply with the digest of the reused login proves as much as a header does, so a read needs no second request. Writes, errors, other users and queries that run for 30 ms still read the header. |
| Reuse a session that has had no effect | Not built. A new session is about 9 of the 11.6 kB that a request allocates. |

`workload fleet --pages-over` with TLS, 100 databases and 2,000 statements/s. One storage node and one query node had one core each of a busy machine, so the event loop was off. CPU µs per statement, in three alternating runs:

| Transport | Query node | Storage | Sum |
| --- | --- | --- | --- |
| Pools | 107, 113, 143 | 96, 103, 119 | 203, 216, 262 |
| HTTP before | 280, 269, 287 | 134, 135, 135 | 414, 404, 422 |
| HTTP after | 193, 176, 197 | 117, 113, 118 | 310, 289, 315 |

That is 1.2 to 1.5 times the cost of pools, so **the target is missed**. In single runs at 3,000 statements/s, taking the connections from `net/http` alone took the sum from 326 to 283, and the digest to 256.
In a profile, the rest is the new session (18 µs, and the page faults of its memory), JSON (10 µs), and the header for the page's one write. A failed statement now takes two round trips in sequence.

An independent tester (a model) found two regressions. An empty line after a body gave status 400, because `net/http` skips one only after a POST that it has served itself; the connection now skips it.
After a change of the read-only password, each read of the owner needed a second round trip, because its record kept the old digest; such a record is now replaced.

## Nothing runs before the password is checked

The time of a query on a remembered login [disclosed rows to a replaced password](bugs/replaced-password-runs-http-queries.md). The overlap and the digest are removed, so every request reads the header first, as in the column "Header first".
