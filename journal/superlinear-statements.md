# Statements whose time grew faster than their input

**Problem.** The feature benchmark has two sizes, but only the statements that were listed for it. So 63 further statements ran at two sizes, eight times
apart, beside one PostgreSQL 17 server. These are single runs on a busy machine, at the larger size, in seconds. Each includes psql's start, about 0.02 s.

| Statement | Size | PostgreSQL | Before | After | Change |
| --- | --- | --- | --- | --- | --- |
| `sum` over a frame from the current row to the end | 40,000 rows | 0.04 | Over 6 | 0.05 | A row's frame merges one of the suffix aggregates with a running one |
| `count` over a moving `RANGE` frame | 80,000 rows | 0.07 | Over 6 | 0.15 | The same |
| `avg` and `max` over 4,000 preceding rows | 40,000 rows | Over 6 | Over 6 | 0.12 | The same |
| `(a, b) NOT IN (SELECT ...)` with one NULL | 16,000 rows | 0.08 | Over 6 | 0.06 | A key without NULL is compared only with the rows that have one |
| `a := array_append(a, i)` in a loop | 40,000 elements | 0.02 | Over 6 | 0.45 | Arrays share a buffer, which only the longest extends |
| `a[i] := i` past the end | 40,000 elements | 0.02 | Over 6 | 0.26 | The same |
| An array that a join buffers with each row | 40,000 elements | 0.05 | Over 3 | 0.13 | Its memory size is measured once |
| `EXISTS` under `OR`, with a key that is frequent on both sides | 16,000 rows | 0.03 | Over 3 | 0.07 | Each key is looked up once |
| `(a, b) IN` a list of rows | 4,000 rows | 0.19 | 0.83 | 0.15 | The index conditions replace the filter |

Inverse transition functions, which PostgreSQL uses for frames, were not built. They cannot serve `min` and `max`, and the merge already existed for
parallel aggregates.

## Exclusion constraints and array elements

Five cases remained, and ran at sizes n and 4n. These are single runs on a busy machine, in milliseconds, under
`baltradb testbed --query-nodes 1 --storage-nodes 3 --round-trip 0s`. PostgreSQL 17 is one server without standbys. The constraint is
`EXCLUDE USING gist (k WITH =, r WITH &&)`, and the rows are `i % 5, int4range(i, i + 3)`.

| Statement | n | PostgreSQL | Before (81333f7) | After |
| --- | --- | --- | --- | --- |
| `INSERT` under the constraint | 1,000 | 24; 99 | 1,861; over 8,000 | 665; 3,008 |
| The same with `ON CONFLICT DO NOTHING` | 1,000 | 27; 105 | 4,104; over 8,000 | 2,023; 11,771 |
| `ALTER TABLE ... ADD` the constraint | 1,000 | 24; 92 | 2,198; over 8,000 | 13; 29 |
| `a[i] := a[i - 1] + 1` in a loop | 10,000 | 4; 8 | 898; over 8,000 | 7; 27 |
| `x >= ALL (SELECT ...)` | 2,000 | 90; 1,630 | 33; 556 | 46; 576 |
| `j @> j` on a `jsonb` array | 2,000 | 53; 721 | 535; over 8,000 | 815; 9,608 |
| `sum` over a frame with `EXCLUDE CURRENT ROW` | 2,000 | 150; 1,474 | 41; 681 | 39; 663 |

The last three are quadratic on PostgreSQL too, and their code is unchanged.

**Exclusion constraints.** Among sorted ranges, one that overlaps any later range overlaps its successor. So a check reads its row's two neighbors from
the existing B-tree, and `ADD` makes one sorted pass. An interval tree would have changed the storage format. An unchecked row can lie between two
conflicting ones and then be deleted, so the check of a deleted row compares its neighbors with each other.

- A bulk insert is linear but 30 times as slow as on PostgreSQL, because each row takes two round trips. Batching them was not built.
- At a 3 ms round trip, the median single insert beside 1,000 rows went from 31 to 17 ms with 5 groups, and from 22 to 17 ms with 1,000 groups.
- With the range as the first key, it went from 29 to 17 ms with 5 groups, but from 22 to 30 ms with 1,000: the search passes the other groups in growing batches.
- `ON CONFLICT` is still superlinear for these rows. Under `baltradb dev`, 1,000, 4,000 and 16,000 rows take 1.0, 4.6 and 34 s, but 0.8, 3.1 and 11 s in
  random order, and 0.4, 1.4 and 5.7 s without `ON CONFLICT`. A profile has 40% in `recordstore.iterateIndex`. The probable cause, from reading the code:
  `index.add` extends the newest sorted run after `sortTail` has decided not to merge it, so alternating scans and writes leave one run for each
  ascending sequence of keys. Merging the existing runs before the tail is added was not tried.

**Array elements.** A variable owns the copy that its first element assignment makes, and later assignments modify it in place. Any read that could retain
the array ends the ownership, so only element and dimension reads need to be proven harmless. Reference counts would have touched every user of a
value, and a persistent tree would have slowed every read. Neither was built.

## What remains

The manual lists the [statements that take quadratic time](../docs/queries.md#statements-that-take-quadratic-time).

| Statement | Growth | PostgreSQL |
| --- | --- | --- |
| A row trigger that inserts with a serial key | Linear, but 0.5 ms a row, with a round trip for each `nextval` | 0.01 ms |
