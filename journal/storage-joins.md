# Following joins inside storage

## Problem

A round trip costs more CPU than the rows of a typical app query. The app mix's two-table join took two, and its three-table join
three. A relation nested two levels deep, as Drizzle and Prisma write it, took one for each parent row.

## Options

| Option | Outcome |
| --- | --- |
| Rewrite lateral subqueries into batched joins | Not built. It needs a rule per operator, and still takes one round trip per level. |
| Execute joins in storage | Not built. Storage would need SQL. |
| Links: storage derives the next reads from the rows that it returns | Chosen. |

A link is a key prefix and the fields to append to it, in one of three key formats. Links form a tree, so any depth is one request.
The executor keeps the results by key, and a scan uses one only if it builds the same read itself. So the operators did not change,
and a wrong guess costs time only. Links get 120 µs of modelled work; what they do not reach is read as before.

## Measurements

`ROUNDS=2 DURATION=5 CLIENTS=128 scripts/compare.sh app-mix`, 60 databases, on four reserved cores of a busy machine.

| | CPU per operation, µs | Operations/s |
| --- | --- | --- |
| Before | 265, 287 | 11,018, 10,315 |
| Links, and the join order below | 186, 185 | 15,763, 15,836 |

The two changes were not measured apart.

## What the plans showed

Counting round trips exposed worse faults, found only by reading plans and timing new queries against PostgreSQL:

| Query | Fault | Fix |
| --- | --- | --- |
| The newest 5 comments of a post, joined to that post | It started from the post, then read and sorted all its comments. | A join below one outer row takes its order from the inner index. |
| The same | The join condition stayed as a filter after both sides were fixed to one value, so the scan asked for 16 rows. | The condition is replaced. |
| `GROUP BY k ORDER BY k LIMIT 10` | 466 ms against 0.3 ms: it grouped the whole table. | It groups runs in index order. |
| `min(x), max(x)` | 158 ms against 0.2 ms: only a lone extreme used the index. | One entry per aggregate. |
