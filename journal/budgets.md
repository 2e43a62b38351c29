# Budgets that apps survive

## Problem

The bucket admitted a request whenever it held a token. Inherited measurements of that design: an app that offered three times
its budget completed 0 to 34% of the pages that the budget paid for; a statement of 5,000 RU never finished although it obeyed
every hint; a refused `BEGIN` leaked Drizzle's pool; a refused `COMMIT` was swallowed; lowering the burst locked a database out
for 60 s; and a commit with a dropped span could add 64 KiB beyond the storage budget, any number of times.

## Pages

The server cannot see pages: a pool sends each query on any connection.

| Option | Result |
| --- | --- |
| Admit whenever there is a token | The inherited 0 to 34%. With a refusal rate of two thirds, one page in 27 survives three queries. |
| Only delay | Not built. Open-loop load queues without bound, and a client never learns that it is over its budget. |
| Favor a session whose last query has just succeeded | Not built. A closed-loop client would always be favored, and HTTP has no session. |
| **Refuse in intervals** | Only the pages that straddle the end of an interval are wasted: 93 to 100% in the simulation of `admission/bucket_test.go`, over four budgets, two statement sizes and two latencies. |

A short delay comes first, so that a spike causes no error. It is limited to four waiters, because each of them is a page
that is lost when the refusals start.

On a dev cluster, node-postgres offered 200 pages/s of four queries, where the budget paid for about 30. The first version completed
only 16/s. The pool closes a connection after each error, and the closing session's remaining cost was charged: 3,500 refusals took a
quarter of the budget. With that cost forgiven while the database is refused, 33 to 35 pages/s completed.

## The retry hint

A statement's cost is unknown until it ends, so no hint can be exact.

| Option | Why not |
| --- | --- |
| Hint the time to a full bucket | True, but the 5,000 RU statement would run once in 100 s on the default budget, not once in 5 s. |
| Slow a running statement to the rate | A repeated runaway would take 100 s to fail, and 50 of them over an hour. |
| Let it borrow 30 s of the rate, and nothing after an overdraft that was not enough | Built first. A costlier statement needed two retries, and so did any statement above 3 s of the rate after a repeated runaway. |
| The same, with a hint that allows for the costliest recent statement | Built second, and removed by `88643f3`. A statement's first execution still failed once. |
| Remember refused statements by their hash | Not built. The retry can reach another query node, and parameters change the cost. |
| **Let it borrow its own cost, up to a burst** | Chosen. A statement of 64,733 RU succeeded after a hint of 2.9 s. |

The price is a longer refusal after a runaway that starts on an empty bucket: 100 s on the default budget, where it was 33 s. The first runaway on a
full bucket still causes 3 s, and many at once about 33 s, because debt that others have caused keeps the limit of 30 s.

## Advisory locks

A lock's record is written by a transaction of its own, which counted as new work. A throttled database could therefore not renew a lease, which would end the
session, nor free a lock before its lease expired. Reading the code for its charges revealed that. Both now count as commits.

## `COMMIT`

Exempting the commit request was not enough. The history check found a `COMMIT` that was refused after a failover, because it had to replay
its block, in a new storage transaction. The exemption is now a property of the session's meter, so it covers whatever the `COMMIT` runs.
It is finite, since a replay or a deferred trigger can loop. Beyond it the `COMMIT` was first treated as a running statement, so its
outcome depended on what other sessions had spent.

| Option | Result |
| --- | --- |
| An allowance of one burst | Not built: 1,000 blocks with an endless trigger would get 1,000 bursts at once. |
| **Wait for the bucket, 200 RU at a time** | Chosen. Only work that exceeds a burst by itself fails, with `54000`. |

## A small burst

With a burst of 200 RU, 7 point queries were served in 3 s. The bucket was not the cause: a process's first parse takes 4.7 ms, or 170 RU, and
was charged to the first tenant. With the parser initialized at start, 239 and 252 were served.

## Lowering a budget

The header's change adjusted the bucket in memory only. The stored deficit was still relative to the old burst, and the next
leadership, which isolation starts after a bulk load, restored it under the new one. The bucket is now stored with the header.

## Storage at the statement

A block's growth is at most the size of the values that it writes, which the query node knows, and every reply of home carries
the size and the budget. Only when that bound does not fit are the replaced rows measured, so a database with room pays nothing.
A large block is measured again after each 1/32 of growth, which keeps the total linear.

A ceiling of four times the budget bounds what concurrent blocks add together. It was first checked at the commit, which could
therefore be refused. Reserving space at home had seemed to need a lease and a request per statement. It needs neither: a reservation
counts while its transaction is in the lock table, and a block asks only when it has doubled, from 64 KiB on.

A drop is measured after its commit, so an insert right after `TRUNCATE` could be refused. Measuring before the commit would make every drop as slow as a
scan. Only a write that is about to be refused now looks for unmeasured drops, and waits for them.

Two more holes had the same effect as the one for dropped spans. A sequence's record grew by nine bytes on first use without
being counted, and its drop subtracted them. A span that was dropped twice would have been subtracted twice.

## Dropped data

Reclaiming a dropped span at once made an older snapshot read it as empty, unless a schema check failed that snapshot. It now
waits for the history retention, and then raises the range's threshold, so that an older snapshot fails. Raising the threshold
at once would have failed the running transactions of every database in the range.

So only request units bounded the disk space of a loop that loads and truncates, or rewrites its rows: about 1.2 GB on the default budget,
and 24 GB at 20,000 RU/s, whatever `storage_bytes` was (computed, not measured). Counting dropped spans as used would break truncating and
reloading a full table, and would miss updates. Delaying commits would stall one for half a minute without a message. A leaky bucket of
written bytes covers both kinds. With a budget of 10 MiB and unlimited request units, a loop that loads and truncates 8 MB was refused when
a node's engine had grown by 276 MiB.

## Work on storage nodes

Storage CPU above the idle use, against the database's whole charge, in single runs on a loaded machine.

| Load | Before (inherited) | Change | After |
| --- | --- | --- | --- |
| `ILIKE` on values of 20 kB | 30 s for 0.9 s | A search is charged by its bytes and its candidate positions. A row that needs over 250 µs goes to the query node. | 3.2 s for 2.7 s |
| Truncating 200 empty tables | 13 to 29 s for 0.8 to 2.7 s | One request measures all spans, an empty drop ends there, and tasks are charged. | 3.3 s for 2.8 s |
| `min` of a table of deleted rows | Not recorded | Steps over deleted keys are charged. | 2.2 s for 0.9 s |

The last was not about deleted rows. Once their span is cached, each query is an ordinary read of 1.45 RU, which takes 110 µs of storage CPU on
nodes that sleep between requests. The request unit is defined on busy nodes, so that stays. Loops within one statement
[pay for their wake-ups](containment.md#loops-of-serial-requests).

Deleting large rows was a hole in memory that no size limit saw: the request holds only keys, but the command moves every value to history. A
command now stops at 4 MiB of replaced values, and the coordinator divides the commit. With `--memory 1GiB`, 150 writers of 900 kB rows, writers of 12 MB
rows, scans and a `DELETE` of all of them peaked at 1,071 MiB resident. [containment.md](containment.md#many-large-values-at-once) continues that.

Disk space after a drop, a database's deletion, a refused load and a `DELETE` of 200 MB each went from 398 MiB to 1 MiB within 14 minutes, beside
an active neighbor. At `ca9083a`, without the neighbor, it went from 981 MiB to 1 MiB within 13 minutes.
