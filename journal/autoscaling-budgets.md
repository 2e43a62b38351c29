# Autoscaling budgets

## Problem

On the default budget, a viral app was served 10% of its statements after 11 s (inherited). A larger default would give the same rate to every runaway.
One backfill also left a debt that refused the app's reads by key for 100 s, and a throttled app could not run `pg_cancel_backend` to end the cause.

## Decision

Home keeps three buckets of the [existing kind](budgets.md). All work goes to the base bucket, whose overflow counts toward the day's limit instead of becoming debt, and to one at the maximum rate.
The cost of expensive statements also goes to a third at the base rate. A hard ceiling is the base bucket alone, as before.

Only the query node sees a statement's whole cost, so it classifies. Work is charged as before, and a later request says how much of it was expensive. Batches of hot rows and cached reads therefore need no code for this.

A cost is known only afterwards. While the third bucket is empty, each new statement could run for 200 RU before its first report, so four looping connections would take tens of thousands of RU per second.
The query node therefore learns the [statements](bugs/cheap-statement-shares-expensive-shape.md) that were expensive twice in a row, and forgets them when the debt is repaid.

| Option | Why not |
| --- | --- |
| One bucket, of which cheap work uses only the upper half | Not built. A statement that turns out expensive needs a refund from whichever bucket paid for its start. |
| Predict the cost from the plan | Not built. It misses loops in functions, large values and the parser. |
| Remember expensive texts at all times | Not built. One cold execution would block a cheap text for the whole debt of a later backfill. |
| A daily limit that drains continuously | Not built. It allows twice the limit in the first day. |
| Strict priority at the overload gate for work within a base rate | Not built. It would starve the viral app's own base rate too. Its service counts 16 times instead. |

## Measurements

Single runs of `workload noisy` on four cores of a busy machine, with three storage and two query nodes. The base rate is 1,000 RU/s. Rates are those of the second half of each run.

| Tenant | Result |
| --- | --- |
| `--default-viral-budget`, 4,000 reads/s for 30 s | All served, at 5,783 RU/s |
| The same with 4,000 writes/s | All served, at 20,521 RU/s |
| The runaway beside them, for 60 s | 1,151 RU/s |
| The same runaway on 4,000 rows in `workload real`, whose scan is cheap | 2,126 and 2,285 RU/s; 808e25a9 gave 1,141 and 1,221 |
| 13 kinds of expensive runaway for 8 to 10 s, with a burst of 5,000 RU | 13,000 to 22,000 RU each, in all |
| `unread-results`, with 100 connections, for 8 s | 33,000 RU, all in the first half |
| `ddl-flood`, `connection-storm`, `prepared-statements` | 6,200, 10,300 and 25,800 RU/s. Their operations are cheap, so they autoscale. No neighbor's operation failed. |

After a load and a backfill of 200,000 rows, for 138,000 RU, reads by key, an insert and `\d` worked at once. A scan got `53400`.

**What failed.** The first classifier ignored the cost that the watchdog charges for code that does not meter itself. `long-calls` then looked cheap, was never refused at its start, and took 70,000 RU/s and 2.6 cores.
It also started a new statement at each parse, which would have cut a loop of dynamic SQL into cheap pieces.

The target of 20,000 statements per second for 30 minutes has not been run.

## Listing and canceling

The lexer recognizes these queries, as it does those that release advisory locks, since a refused text is not parsed. Their first 1,000 RU are charged but not refused.
While the database is throttled they share the pace of its logins, or else a loop of them would be unlimited.

## What an independent test found

A tester (a model) ran each of these once before and once after its fix, on a busy machine.

| Trigger | Before | Cause | Fix, and result |
| --- | --- | --- | --- |
| 40 connections run one runaway text | 77 of 77 reads by key got `53400` | Each execution that had started before the debt counted as another text. | Only work without a text counts so. No read was refused. |
| Four runaways, with a `max_ru_per_second` of 3,000 | The same | The bucket of the maximum rate was relieved only of a debt below one report's cost. | Expensive cost always leaves that bucket. No read was refused. |
| One text alternates between a cheap and an expensive literal, at a base rate of 100 RU/s | 107,107 RU in 3 s | Each cheap execution reset the text's count. | A text is also refused once its expensive executions have cost 5,000 RU more than its cheap ones: 7,774 RU. |

A plain count of expensive executions was not built, because the outliers of a viral app's read by key would reach any count.
