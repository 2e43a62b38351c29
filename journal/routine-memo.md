# Policy functions: remember results, and batch their reads

**Problem.** Row security policies call a `STABLE SECURITY DEFINER` function for each row, as in `is_member(team_id)`. On 10,000 rows with 100 distinct arguments,
each call was a statement with its own round trip. One such query spent a whole burst, and the database's next four statements got `53400`.

| One run on loopback, on two cores of a busy machine | Round trips | RU | ms |
| --- | --- | --- | --- |
| Before | 10,006 | 93,181 | 1,185 |
| Results remembered, reads batched | 8 | 158 | 8 to 18 |
| PostgreSQL 17 | | | 93 to 98 |

Remembering alone leaves one round trip per distinct argument, so 106 here. That figure is calculated. Six of the eight are the scan's own replies.

## Options

- **Inline the function** as a subquery. That covers only single SQL statements, needs a role and a search path per subtree, and leaves PL/pgSQL, in which many generated policies are written. Not built.
- **Load the function's table once,** as `indexCache` does for a correlated subquery. It fails for a large membership table, and locks all of it in a block. Not built.
- **Trust the declaration.** An earlier version did, and [ID generators that were declared `STABLE` repeated their values](bugs/stable-function-runs-once.md).
- **Observe the call.** Chosen. A routine counts an *effect* before each volatile plan, row lock, notice or cursor operation. A result is remembered only if the count has not changed, for one call site and one execution.

## Batching

When a remembered call has read from storage, the scan evaluates its filter speculatively for the rows that it has already fetched. A read that is not yet known ends that row's evaluation with an error that no handler catches.
The reads of all rows go in one request, and those rows run again. So a batch of up to 1,024 reads takes one round trip per dependent read of the function, in any language.

- The whole filter runs, and not only the call, so `CASE` guards and the order of security conditions hold.
- An effect or a row's own error ends the speculation before it happens. The scan then meets it only if it reaches that row.
- Each evaluation has a step limit, and a batch a memory limit, [beyond which the scan makes the calls itself](bugs/speculative-calls-are-visible.md).
- A filter with a subquery is remembered but not batched, because an error would leave the subquery's cached state inconsistent. The same holds for calls outside a scan's filter.

A function's `SET search_path` clause changes the settings version twice per call. Two call sites would have emptied each other's results on every row, so the changes of a call without an effect are subtracted.
