# Query planning without statistics

## Problem

Most databases are tiny, a few grow quickly, and databases with equal schemas share plans. Statistics would make plans
private to a tenant and need background work for idle ones. Without them, a plan must be tolerable at every table size.

## Decision

Choose the plan with the smaller worst case, and adapt during execution.

| Choice | Cost if the guess is wrong |
| --- | --- |
| An index lookup where a hash join was better | A constant factor per outer row |
| A hash join where a lookup was better | The whole inner table, however few rows are needed |

So the index always wins. Once lookups have cost as much as reading the index, the executor reads it (`indexCache`).
A scalar subquery over 1,000 rows then took 19 round trips instead of one per row.

A hash join is a nested loop over a `HashLookup`, which buffers its input once and is probed at each restart. The same
node serves a correlated subquery on a foreign key without an index, which is common, in linear time.

The planner makes one top-down pass with a request (filters, order, row goal) instead of rewriting a tree. It plans a
subquery again for each candidate join order, which is exponential in the nesting depth, so it takes the first valid
plan after 5,000 attempts.

## What failed

- Hashing only the inner side buffered the large table in `small JOIN large` without an index. `HashRightJoin` buffers
  the outer rows instead.
- `users LEFT JOIN orders` over all 10,000 users and 500,000 orders took 4.4 s through the index (PostgreSQL: 0.33 s; a
  scan of orders: 0.39 s). A declared foreign key shows that such a join reads every inner row, so it now scans. Without
  the declaration, the cache now derives the index from a scan of the table and keeps only the needed columns: 2.5 s, and
  6.3 s to 2.4 s for a correlated EXISTS (PostgreSQL: 0.07 s). Both figures are single runs on a loaded machine.
- `OFFSET 100000` over an index fetched every skipped row (383 ms). Skipping bare entries takes 48 ms (PostgreSQL: 13 ms).
- `user_id = 5 OR id = 77` scanned the table (298 ms against 0.5 ms). It is now one index scan per branch.
- Stress statements showed that equality propagation over 10,000 conditions, and 30,000 sort keys, group keys or 25,000
  aggregates, each ran for more than 4 s without being cancellable. They are now bounded, the slowest stress statement
  takes under 1 s, and compilation steps the meter.
- Never send those statements to an uncapped PostgreSQL. It expands 60 nested `SELECT a + a - a` exponentially, ignored
  `statement_timeout` while it did, and took all 125 GiB of the machine.

## Verification

`TestGeneratedStatements` compares random schemas, queries and DML with PostgreSQL 17 (`-postgres URL -seed-count 400`
gives 100,000 statements). One seed of the first run differed, and there PostgreSQL is wrong: it drops an ORDER BY key that
WHERE equates to a constant even if ROLLUP sets it to NULL. `SELECT g FROM generate_series(1, 3) g WHERE g = 1 GROUP BY
ROLLUP (g) ORDER BY 1 DESC` returns NULL last there. The generator now avoids that combination.

The generated tables are too small to reach the adaptive paths, so the same test was run with every threshold of the
executor lowered to 1 or 2. That found a wrong result: the keys that the index cache derived differed from the stored
ones in their suffix, so a lookup that started in storage and continued in the cache skipped rows. Repeat that run after
changing batching or caching.

Of the 2,195 comparable queries in 25 files of PostgreSQL's regression suite, 2,017 give the same rows, column types or
SQLSTATE. 81 use unsupported features, 50 differ in whether or how an error is reported, 8 fail only here, and 39 give
other rows. Of those, 33 appear to depend on the order of ties, 3 follow a statement that the two systems treat
differently, 2 are view text, and 1 groups by one expression twice.

## Aliases of one expression in grouping sets

`SELECT g a, g b ... GROUP BY a, ROLLUP (b)` gave wrong rows, because equal keys are merged. It now gives `0A000`. The first guard
refused every key that is selected twice, and the differential test showed on three of 100 new seeds that this was too wide; it now
also requires that GROUP BY lists the key twice. Two other seeds met PostgreSQL's omitted sort, described above. For one of them,
ordering by `key + 0` made PostgreSQL return as many rows as baltradb.
