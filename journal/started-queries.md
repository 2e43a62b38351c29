# A started query keeps its settings, catalog and snapshot

## Problem

Between two rows of a cursor, a portal or a `FOR` loop, the session can change its settings, its role and its schema, and other sessions can commit.
The executor imitated when PostgreSQL evaluates each expression, which depends on PostgreSQL's plan. That took about 1,050 lines, 39 bug files and 8 known issues (inherited figures), and one fix had
[eight regressions](bugs/started-query-mixes-session-states.md). The manual needed 16 lines for it. The plain case was still wrong: a cursor [returned later commits](bugs/cursor-follows-snapshot-of-block.md).

## Decision

If nothing that a query reads can change, the time of an evaluation does not matter.

| Input | Mechanism | Replaces |
| --- | --- | --- |
| Settings | `Cursor.Next` swaps in the immutable `settings.Values` of the start, if the session's differ. The query keeps its own `SettingsVersion`, so its caches survive. | Guesses whether PostgreSQL sorts, a second plan for each cursor, scans that read again, checks of joins' batches, and constant folding at `OPEN` |
| Role | `RoleGuard` gives `0A000` under another role once the query has read the role, or a routine of it has read a relation. | `SessionWatch`, spare executions, and guesses of what PostgreSQL retains |
| Volatile functions | A row is computed once, when the cursor first reaches it or at `COMMIT`. | A trial run without effects, a second and a third execution, and watched writes |
| Snapshot and catalog | A cursor computes up to 4 MiB of rows when it opens, and so locks them as a plain query does. Beyond that, a block that has only read drops its locks, and the cursor reads at the same snapshot (`KeepSnapshot`). | `55006` for a table that an SQL function had yet to open |

Read-ahead is skipped where the snapshot cannot advance: in a `READ ONLY` block, and for a portal outside a block. It also ends after 250 ms of cost, or at half of the query memory. A row's error waits for its fetch.

## Options that lost

| Option | Why not |
| --- | --- |
| Keep the role too | The functions of a cursor that a definer returns would [run as the definer](bugs/definer-cursor-runs-as-owner.md). |
| Count every routine as observing the role | Tried first. It refused a definer's cursor over a formatting function or `auth.uid()`, which reads only a setting. Now only a volatile routine counts before it has run. |
| Keep the settings of a query that changes one | Its changes would have to be merged into the session's, and an assignment of an equal value is invisible. Such a query shares the session's settings. |
| Run routines under the catalog of the start | A routine that writes would miss an index that the block has created since, and one that reads could use storage that another session has dropped. Rows beyond the read-ahead call routines under the current catalog, as in PostgreSQL. |
| Compute every `SCROLL` and `WITH HOLD` cursor at `DECLARE` | Rows that are never fetched would have side effects. |
| Lock a large result by running its query twice | The first row of an export would wait for the whole result, and spend the burst in one statement. |
| Add the whole tables to the read set | A job that updates its cursor's rows would get `40001` after any write to those tables. |
| Keep the snapshot for the block's other queries | They would miss acknowledged commits; [that was tried](bugs/cursor-follows-snapshot-of-block.md). |

None of the last three was built.

## Costs and limits

- A cursor of a block that may write locks rows that it may never fetch: a scan without a limit locks its whole span with its first request. A portal with a row limit of 1 on a query without `LIMIT` pays for them too.
- After `KeepSnapshot`, the block's first write gets `40001` if a row that it has read has changed. With locks, that row's writer would have waited.
  An independent tester (a model) read 8 MB from one table and then inserted a row, beside a writer of that table: 27 of 27 blocks failed, and none of 25 on 83917fea.
  So a query that is one wholly locked scan keeps its locks (`readsOneSpan`), and none of 14 failed. A join, a subquery and a scan through a secondary index still give them up.
- If the block writes, or another of its queries advances the snapshot, the rows beyond the read-ahead follow that. So do all rows of a volatile or locking query. The transaction stays serializable.
- A catalog function such as `pg_get_userbyid` counts as observing the role, because they share one entry point with the privilege tests.

`TestStartedQueryKeepsItsSettings` checks the rule itself: 21 queries, under five ways to suspend them and in a loop, must return the rows that they return without a suspension.
