# Aggregates on several goroutines

## Problem

Aggregates, JSON grouping and joins under an aggregate took 2 to 3.4 times PostgreSQL's time on 1,000,000 rows. Their profiles were flat, at 200
to 500 ns per row on one processor, while PostgreSQL used three. `join-aggregate` had also regressed from 2.1 to 3.2–4.1 times, because
probes now chose a hash join, in which each row waited for four dependent cache misses.

## Options

| Option | Finding |
| --- | --- |
| Remove allocations from `->>`, integer input and integer output | Kept. `json-group` went from 506–666 ms to 483 ms on a busy machine, which is within its noise. |
| Read 64 probe rows ahead, and touch the hash table in passes | Kept. The ratio of `join-aggregate` went from 4.2 to 2.3 (one run each). |
| Aggregate in storage | Not built, for the reasons in [scan-pushdown.md](scan-pushdown.md). |
| A scan and a transaction for each worker | Not built. The write buffer, the read set and the locks belong to one goroutine. |
| **The session reads, and hands whole replies to workers in turn** | A worker is a second instance of the plan, with its own registers and meter. Hash tables are shared. |

A statement of under 16,384 rows never starts a worker. Replies are assigned in turn and groups are merged in the order of the replies,
so groups keep the order that they have without workers.

Whether a stable function needs the session cannot be read from its signature: `date_trunc` does not, and `current_setting` does. A list of
such functions would go stale silently. A worker's session therefore panics on any use, and the aggregate starts over without workers. It
does the same if the workers' groups exceed the memory limit.

A worker's cost goes to the session's goroutine every 5 ms, and the worker waits if that is throttled. Reporting only after each
reply would have let a join with a large fan-out outrun its budget. A join of 50 million rows, which takes 2.5 s, got `53400` after
150 ms and 350 ms of CPU time on a burst of 250 ms.

## Gain

The ratio to PostgreSQL's time, just before and after this change. One run each, on four reserved cores of a busy machine.

| Feature | Before | After |
| --- | --- | --- |
| `aggregate` | 2.3 | 1.6 |
| `aggregate-expression` | 1.7 | 1.0 |
| `join-aggregate` | 2.3 | 0.9 |
| `join-unindexed` | 2.4 | 1.3 |
| `json-group` | 2.6 | 1.2 |

It saves time and no CPU. Float sums stay serial, because their result depends on the order of the additions.

## Verification

20,000 generated statements agreed with PostgreSQL 17 with the thresholds of workers, prefetching and point selections at 1, replies of 25 µs,
and probes of four entries.

## Distinct integers

Half of the query node's time for `count(DISTINCT x)` of 100,000 values in 1,000,000 rows was cache misses in its hash table. The table now holds one bitmap per 64
consecutive integers. The statement went from 302 to 171 ms, in one run each on a busy machine. Workers were not used, because each would see nearly every value and
the merge is serial.
