# The query node's cost per statement

**Problem.** A point SELECT should cost the cluster about 21 µs, and parsing one costs 34 µs (both inherited).

All figures are from `pgbench -S` against one query node and three storage nodes on four cores of a busy shared machine.
Runs of the same build differed by up to 60%.

## Literals

psycopg2 and pgbench's simple mode inline their values, so a cache by text never hits. Replacing every literal by a
parameter changes `ORDER BY 1`, `date '...'`, type modifiers and the matching of grouping and index expressions. So the
lexer only computes a shape; once per shape, the real syntax tree says which literals are safe. Any error, partial index or
interval parameter falls back to the client's own text.

| 128 clients, simple protocol | Queries/s | Query node CPU per query, µs |
| --- | --- | --- |
| Not lifted (`aid = N + 0`) | 18,865, 20,231, 18,272 | 143, 135, 150 |
| Lifted | 42,825, 50,728, 48,543 | 38, 33, 35 |
| For comparison, unnamed statements | 67,312, 41,057, 46,760 | 30, 49, 42 |
| For comparison, prepared statements | 47,588, 45,136, 40,784 | 46, 47, 46 |

A check that each assigned literal fits its column was written and removed: the planner does not raise that error for a
constant either unless a row matches.

## Caches

Plans are keyed by catalog hash, search path, text and parameter types, and compared in full on a hit, so tenants with one
schema share them. Frequency-based admission alone does not stop a tenant that repeats a large working set, so each tenant
can hold a sixteenth of a cache and then evicts its own insertions. A prepared statement holds only its text; holding the plan
would pin evicted plans outside any bound.

## Where the time goes

Profile of the query node with 32 clients, the three modes merged:

| Part | Share |
| --- | --- |
| The write to the client, which on loopback includes delivery and the client's wake-up | 36% |
| Writes to storage | 10% |
| Socket reads | 8% |
| Go's scheduler and futexes | 12% |
| Session, executor and transaction client, with the sends that they make themselves | 27% |

System calls dominate, and the three modes cannot be told apart from the noise. The session and protocol made 4 or 5
allocations per query; reusing the unnamed portal and its parameters removes 2, a gain too small to measure here.

A round trip takes one write and two reads, because Go tries a read before it waits, and the first finds nothing. Waiting
first would need the whole connection loop inside one `RawConn.Read` callback, since each call resets the readiness flag,
and would miss an end of file that arrives with data. All reads together are 8%, so it was not built.
