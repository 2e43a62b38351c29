# Filters and projections in storage, as a hint

## Problem

`workload wide` at 1,000,000 rows showed scans, filters and aggregates at 4 to 7 times PostgreSQL's time, an unselective index
range at 141 times, and an anti join at 92 times. Every scanned row travelled whole, and became a 72-byte pair on arrival.

All figures here are milliseconds, from `workload wide --rows 1000000`, against PostgreSQL 17 with its default two parallel
workers. The first column ran once on shared cores. The others ran on four reserved cores of a machine whose other cores were
saturated, as the median of three runs, except the second column, which ran once. The same binary varied by up to 2x between
runs, so only large differences mean something.

## Options

| Option | Outcome |
| --- | --- |
| Run the SQL executor in storage | Not built. Storage would need the catalog, the types and the session's settings. |
| An exact filter and grouped aggregates over stored values | Not built. It repeats SQL's semantics of numerics, NULL and errors, and the write buffer and history would each need a merge of partial aggregates. |
| A filter and a projection that storage may ignore | Chosen. |

The stored value tags already distinguish integers, decimals, floats and byte strings, so the row format did not change. A test
that cannot decide passes the row, and the executor applies the whole filter again. Because the selection is a hint, every hard
case drops it: buffered writes in the span, rows deleted since the snapshot, an index in another range than its table, locks.
A substring test is a necessary condition for `LIKE`, `->> =` and `@>` alike, so storage needs no knowledge of jsonb.

Aggregates stay on the query node. With only their columns shipped, and storage working ahead, they take 1 to 1.5 times
PostgreSQL's time, which does not justify a second implementation. A projection without columns is only a count.

## Steps

| Feature | PostgreSQL | Before | Selection and [scan cache](scan-cache.md) | Second step | Last |
| --- | --- | --- | --- | --- | --- |
| `filter-equal` | 80–100 | 424 | 102 | 83 | 55 |
| `aggregate` | 110–160 | 692 | 340 | 256 | 216 |
| `sort-top` | 80–110 | 866 | 556 | 102 | 41 |
| `sort-narrow` | 970–1,300 | 1,693 | 1,947 | 951 | 739 |
| `index-unselective` | 64–120 | 8,993 | 3,918 | 220 | 229 |
| `join-left` | 500–700 | 9,805 | 7,385 | 1,011 | 340 |
| `join-anti` | 74–140 | 6,861 | 6,603 | 261 | 294 |
| `aggregate-distinct` | 60–90 | 738 | 395 | 310 | 279 |

The selection and the cache were built together, and not measured apart. Each row's gain in the second step comes from one change:

- `aggregate`: aggregators read registers directly, and small numerics decode inline.
- `sort-top`: the sort passes its current bound to storage. A new bound discards the replies in flight, so it changes at the
  requests 2, 4, 8 and so on.
- `sort-narrow`: rows are encoded and sorted by a radix sort. That form also made spilling simple: `sort-all` took 2,260 with
  128 MiB of query memory, and 2,195 with 64 MiB runs and no tight limit.
- `index-unselective`: the scan counts its remaining entries and the table, and continues in the table. Each row's entry key is
  recomputed and compared with the unread span, so the plan needs no second filter.
- The joins: the index cache holds packed, filtered rows. Before, it exceeded its 64 MiB and was abandoned.

Later changes, each measured against the commit before it:

| Change | Feature | Before | After |
| --- | --- | --- | --- |
| Up to four pieces of a scan in flight, on nodes with four processors | `filter-equal`, `filter-range` | 96, 205 | 39, 67 |
| The same | `count` after a restart | 868 | 479 |
| A join resolves its batch in passes whose cache misses overlap | `join-aggregate` | 1,667 | 743 |
| A join counts the inner table before it loads any | `json-nested` | 66 | 41 |
| Rows built from index keys (the parallel pieces also lie between these runs) | `join-filtered`, `join-left` | 358, 729 | 25, 268 |
| Letter case through a table | `filter-expression` | 517 | 352 |
| Selection from the first reply of an index scan, with the followed keys listed | `join-anti` at 1,000 rows, ratio | 3.0, 4.2 | 2.5, 3.0 |

## Wrong guesses

- Instructions were assumed to dominate. A cache miss cost about 200 ns on this machine, and three dependent ones were half of a
  join. Go has no prefetch instruction, but a loop that only loads lets the misses overlap.
- Loading the inner table a little after each batch seemed free, because it is bounded by the lookups' cost. For a join that ends
  soon, it was half of the query node's time. Counting costs 4 ns per cached row and gives the price of the load in advance.
- An extrapolated boundary between pieces can continue a stored key. With a zero byte there, it sorts below that key's history,
  and a row deleted since the snapshot would be lost. Boundaries therefore continue keys with nonzero bytes only.

## Verification

The generated and differential tests were also run with every threshold lowered: replies of a row or two, segments of three records,
sorts that spill every few rows. All answers agreed with PostgreSQL's. That run found a scan that did not end: empty pieces cost
nearly as much as those tiny full replies, so it kept extrapolating past the last key. A reply must now show 90 µs of work.

## What remains

`count(DISTINCT)` over an indexed column takes 3 to 4 times PostgreSQL's time, which reads the index in order; here it is one hash
probe per row. Expression-heavy queries such as `json-group` run on one processor against PostgreSQL's three. A top-N join that
walks the ordering index took 1,385 against 10 when a filter on the joined table kept one row in 100,000; the other join order is
as bad when that filter keeps most rows, and nothing tells the two apart without statistics.
