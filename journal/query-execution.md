# Query execution: registers, closures and pooled instances

## Problem

A point SELECT has about 21 µs of cluster CPU in all (inherited figure), so the executor may take 1 to 2 µs.
A plan is shared between tenants and must hold no state. ORMs nest lateral and correlated subqueries several levels deep.

## Options

| Option | Assessment |
| --- | --- |
| Operators that return row slices, with column positions per operator | Not built. Every pushdown renumbers columns, and correlation needs a second mechanism. |
| Vectorized batches | Not built. It helps only large scans, where storage dominates (below), and costs point queries setup time. |
| One register per column of the statement | Chosen. An expression means the same anywhere in the tree, and a correlated reference is an ordinary column. |

Expressions compile to closures over the registers. Building them for each execution would allocate, so a statement
keeps its instances in a `sync.Pool`; an instance is cleared before it returns there, and an idle plan loses its
instances at garbage collection.

Registers have one trap: an operator that reads ahead overwrites the outer row on which a join below it still depends.
Such operators restore their input's last row before they ask for the next.

## Measurements

`go test ./internal/sql/exec -run '^$' -bench .` replays recorded storage replies, which leaves the executor alone.
One run on 2 cores of a shared AMD EPYC machine; a second run under more load was up to 2x slower.

| Statement | Time | Allocations |
| --- | --- | --- |
| Primary-key SELECT | 0.34 µs | 0 |
| Page of 10 rows by index | 1.5 µs | 1 |
| Filtered count of 5,000 rows | 71 ns per row | 4 |
| GROUP BY with three aggregates | 128 ns per row | 732 |
| Binding and planning the primary-key SELECT | 19 µs | 126 |

On a three-node cluster on the same loaded machine, `count(*)` of 500,000 rows took 394 ms against PostgreSQL's 32 ms.
Storage and transport cost about 0.7 µs per scanned row and 5 to 8 µs per row reached through a secondary index, so
large scans missed the target of 2x. [scan-pushdown.md](scan-pushdown.md) and [scan-cache.md](scan-cache.md) continue from there.

## Round trips

| Change | Query | Before | After |
| --- | --- | --- | --- |
| `Lookahead`: a correlated scan prefetches for the whole outer batch | Drizzle's lateral relation over 10 rows | 11 | 2 |
| The same | Scalar subquery for each of 1,000 rows | 19 | 4 |
| At least 16 entries per read when a filter follows | Anti join of 20 rows | 13 | 2 |

A prefetched result is used only if the scan later builds the same read, so the optimization cannot change a result.
Rewriting lateral subqueries into joins would batch deeper levels too, but needs a rule per operator; it was not built.
[storage-joins.md](storage-joins.md) reaches those levels in another way.

## A wrong assumption

Charging operators' buffers seemed to bound memory. It did not: a select list can hold 1,664 values that each stay
below the limit, and `ROW(x, x)` doubles at each level of nesting. Every expression that allocates now charges its
latest result from 1 KiB up.
