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

## Queries that nothing was tuned to

98 queries in the forms of Prisma, Drizzle, Django and Rails ran against PostgreSQL 17 on a new, skewed schema. All answers agreed, and nine took
10 to 290 times PostgreSQL's time. The `plan-*` features of `workload wide` repeat the causes on other data. Each row's gain, in request
units, comes from its own change.

| Cause | Change | Feature | Before | After |
| --- | --- | --- | --- | --- |
| `IN` loaded its whole subquery | A semi join | `plan-in-large` | 12,888 | 21 |
| The same for `NOT IN` | An anti join, if neither side can be NULL | `plan-not-in` | 2,706 | 16 |
| `EXISTS` could not come first, and Django's `LIMIT 1` kept it from being a join | A start with the subquery's distinct keys | `plan-exists-rare` | 4,922 | 3.9 |
| An ordered union sorted everything | `Merge Append` | `plan-page-union` | 5,050 | 2.3 |
| A joined table with a filter by unique key was not measured, so it seemed to keep every row | It is measured | `plan-join-rare` | 4,034 | 12 |
| No row of an ordered sample passed, although a count showed that most rows do | The count bounds the rows before the first match | `plan-page-older` | 1,768 | 123 |
| A search was assumed to find ten rows | A probe counts its terms' entries | `plan-join-search` | 1,300 | 1.6 |
| `LEFT JOIN ... IS NULL` read every match | An anti join | `plan-missing` | 1,592 | 277 |
| Keyset pagination with `OR` had no bound | The loosest bound of the branches | `plan-page-keyset` | 297 | 2.7 |
| Branches of an `OR` needed equalities | Ranges and searches qualify | `plan-or-ranges` | 232 | 13 |

The first version costed a semi join's lookups by all their matches. One frequent key then made it hash 12,000 rows for 9 outer rows.

About a third of the 98 still take more than twice PostgreSQL's time plus 0.5 ms on a busy machine. Among the largest ratios are 21 for a term
prefix under a `LIMIT` (3.8 ms), 16 for an `EXISTS` whose first outer rows have thousands of children (7 ms), and 10 for a cascade through
four GIN indexes (13 ms).

## A second set of untuned queries

79 more queries in the forms of ORMs ran on a skewed shop schema with 100,000 orders, beside one PostgreSQL 17 server on a busy machine. All answers agreed,
and 17 took more than twice PostgreSQL's time plus 1 ms. Generated queries on a third schema added the last two rows. Times are the least of up to seven runs, in ms.

| Query | Change | PostgreSQL | Before | After |
| --- | --- | --- | --- | --- |
| `type IN (...) AND id IN (...)` | Several lists in one scan | 0.1 | 12 | 0.6 |
| `(org_id, sku) IN` 11 rows | Lists that advance together | 0.1 | 4.5 | 0.4 |
| `kind IN (a, b) ORDER BY at DESC LIMIT 20` | One ordered scan per value, merged | 9.2 | 27 | 0.6 |
| `ORDER BY shipped_at DESC NULLS LAST LIMIT 20` | The same for NULL and the other values | 14 | 74 | 0.6 |
| A count with an unused `LEFT JOIN` | The join is removed | 4.6 | 14 | 0.8 |
| `UPDATE ... WHERE org_id = $1 AND id IN (SELECT ...)` | A semi join in writers too | 0.3 | 10 | 1.8 |
| `state NOT IN (...) ORDER BY created_at LIMIT 20` | Storage tests `NOT IN` | 6.0 | 31 | 23 |
| `a = $1 OR a IN (SELECT ...)` with `ORDER BY ... LIMIT` | A scan per branch, and the estimate below | 19 | 65 | 1.4 |
| A filtered semi join whose key has 15,000 rows on both sides | Each key is looked up once; then `IN` also reduces the outer join | Not recorded | Over 40,000 | 570; 21 |
| A semi join without an index, whose outer rows were underestimated | A rescan is costed in full, and doubled | 33 | Over 1,000 | 63 |

A later run on the busy machine again had 16 above that bound, half of them other queries. These are among the ones that remain:

| Query | PostgreSQL | baltradb | Cause |
| --- | --- | --- | --- |
| An `OR` across two joined tables | 27 | 59 | Both systems join everything first. |
| `EXISTS (...) OR coupon = $1` | 11 | 14 | Both systems scan the table, where two index scans would do. |
| A condition on only the second key column | 0.4 | 6.8 | There is no skip scan. |
| A page of a join in which one outer row in 120 matches | 0.7 | 4.8 | 13 round trips for 2,400 lookups |

No probe evaluates a subquery. The planner took a condition with one to select a tenth of the table, and then preferred the ordering index, which read
every row. It now assumes as few rows as without probes. A subquery that yields a frequent key then reads all rows of that key.
