# Logins of HTTP requests

**Problem.** Neon's HTTP driver sends the password with every query, and 14 of 49 surveyed apps use nothing else. Each request
read the header from storage before it ran its statement, so it took two round trips where a connection takes one.

| Option | Finding |
| --- | --- |
| Read the header while the statement runs, and hold back its output and commit | Saves the latency, but not the request, and needs a goroutine for each |
| Make a password change a schema change, so that home rejects a cached login | Exact, but fails transactions that have changed the schema, and a statement runs before its first request |
| Reuse the header for 0.5 s | Chosen. A password change must be in force within 1 s |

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
