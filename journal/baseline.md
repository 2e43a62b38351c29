# The baseline

The baseline is commit `db0e88d12e0503f2014fcd88070cadc87349ffad`, tagged `baseline`: the first one on which psql,
node-postgres and pgx, the fleet over 100,000 databases and the noisy test all ran, with a killed node too.
docs/benchmarks.md has its figures. It has bugs that were fixed later, which commit-protocol.md and cpu-scheduling.md list.

It already contains three optimizations of the transaction layer.

## Record cache and pipelined hot rows

A profile of `pgbench --select-only` showed Pebble's `Get` at 38% of the storage nodes' CPU time, and a commit reads again the
row that its locking read has just read. So the leader caches records outside the Go heap (fastcache), keyed by leadership,
and writes through when a command is applied. In the same commit, the next update of a row began to read the value that is
still being replicated. `3f9ca63` against `3f77b90`, alternating, three runs each, four server cores, on a host whose other
tenants took up to a third of the time. Other changes to the log and the session lie between these commits, so the figures
bound the gain and do not isolate it:

| | Before | After |
| --- | --- | --- |
| Prepared point read, CPU µs | 81, 85, 73 | 86, 84, 66 |
| Single-row update, CPU µs | 504, 519, 402 | 549, 321, 354 |
| Hot row in the overloaded noisy test, updates/s | 833, 1,179, 1,200 | 3,044, 2,770, 3,919 |

pgbench's keys are uniform, so its reads mostly miss a fresh cache.

## Adjacent outcome records

Under blind writes, 36% of storage CPU time was cache misses in Pebble's memtable skip list, and 13% the lookup of the commit
ID. A commit ID now starts with a recent version, so a database's outcome records are inserted side by side, and a first
delivery skips the lookup unless a resend has been recorded since its snapshot. Not timed by itself.

## After the baseline: read-ahead

A continued scan was first tried on the connection's goroutine, which wasted 120 µs per reply, and the next reply was requested
only when the executor had finished the last. With both changed, `count(*), sum(...)` over 500,000 rows went from 402 ms to
274 ms (one run each, busy machine). PostgreSQL took 32 ms for `count(*)`. What remains is Pebble's iterator (about 150 ns per
row), copying every row to the query node, and the socket. Only pushing aggregates to storage would remove the last two.

## What limits bulk writes

A large commit writes every key twice, as an intent and as a value, on three replicas. The second write overlaps the first, so
Pebble must compact both: in `pgbench -i`, flushes and compactions are 53% of storage CPU time, and a key costs about 6 µs.
Ingesting sorted files, or leaving committed intents in place with a map from commit ID to version, would address that. Neither
was built.

## A measurement that was lost

An unbounded PostgreSQL planner query took all memory of the development machine for 25 minutes. `statement_timeout` does not
stop that planner loop; an address-space limit on the reference server does.

## Baseline against `cc3c4a1`

At `cc3c4a1`, docs/benchmarks.md had the tables. CPU per operation did not change beyond the noise. The one clear gain is the neighbors' p99
while a viral database reads beside a runaway's burst: first queries 15–25 ms before and 7–9 ms after, steady databases 8.5–11 ms
before and 4.3–4.8 ms after. The yield through the network poller is the likely cause, but other changes lie between the commits.

`GOMAXPROCS` matters when nodes share cores. With four nodes on four cores, one run each, a prepared read cost 65, 58 and 44 µs
at 4, 2 and 1 processors per node, at 33,000, 36,000 and 28,000 reads/s. The comparison script used 2, which
held the query node to half of the cores; it now leaves the default.

The first suspect for sysbench's read-write collapse was the soft locks: any conflict raised the score of all of a transaction's
reads, so they all kept locking. Fixing that did not rescue it. Its range scans cover rows that others update, so validation must
fail, and the replay sees different results.

## Baseline against `3c729b7` and `9327a1c`

docs/benchmarks.md has the later run. The first comparison used only 32 clients, which saturate neither reads nor updates: the
baseline's prepared read costs 71 to 84 µs there and 43 to 57 with 256 clients. So most of the better ratios for reads come from
measuring at saturation, not from a change of the code. Updates, transaction blocks and the app mix did get cheaper.

An earlier run, at `3c729b7`, had 4 s runs that began right after the load. CPU µs at the best connection count, three runs each:

| | PostgreSQL, six runs | Baseline | `3c729b7` |
| --- | --- | --- | --- |
| Read, unnamed | 113–130 | 52, 44, 42 | 50, 61, 48 |
| Read, prepared | 47–56 | 47, 38, 32 | 44, 41, 41 |
| Update | 258–305 | 141, 186, 137 | 119, 120, 111 |
| App mix | 210–260 | 188, 159, 183 | 126, 126, 123 |
| TPC-B, per second | 2,066–2,397 | 1,620, 1,866, 2,115 | 3,614, 3,857, 3,057 |

In that run the first benchmark paid for the load's background work, and the throughput included the time to connect. The script
now waits until the servers are idle, and takes the generators' own rates.
