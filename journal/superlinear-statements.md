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

## What remains

| Statement | Growth | PostgreSQL |
| --- | --- | --- |
| Inserts under an exclusion constraint, with many rows equal in its `=` columns | Quadratic: 1.5 s for 2,000 rows with five keys | 0.7 s for 16,000 |
| Assignments to existing elements of an array | Each copies the array; not timed | In place |
| `>= ALL (SELECT ...)`, `@>` on two long `jsonb` arrays, a frame with `EXCLUDE` | Quadratic | Over 3 s too, for 16,000 |
| A row trigger that inserts with a serial key | Linear, but 0.5 ms a row, with a round trip for each `nextval` | 0.01 ms |
