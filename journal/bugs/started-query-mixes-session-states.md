# A started query mixed the session's earlier and later state

**Superseded.** [One rule](../started-queries.md) has replaced the mechanisms below, and their tests.

**Found by** an independent tester (a model) of the [fixes of cursors](definer-cursor-runs-as-owner.md).

**How it showed.** The role or a setting changed between two rows of a cursor or a `FOR` loop.

**Cause.** The executor did work earlier or later than PostgreSQL, which is invisible only while the session cannot change.

**Fix.** A plan now knows that it can be suspended (`Binding.IsSuspendable`), and evaluates each part when PostgreSQL does.

| Case in test/bugs/sql | Result | Cause | Fix |
| --- | --- | --- | --- |
| cursor_over_sql_function_keeps_role | The rows that a policy shows to the previous role | An inlinable function's result was buffered at the first `FETCH`. | Its rows are streamed. |
| cursor_loses_rows_after_setting_change, for_loop_loses_rows_after_setting_change | The rows of neither tenant | Storage tested the first value of a stable filter, and the query node the current one. | The scan reads again from its last key once that value changes (`scanPosition`), and then leaves the test to the query node. A correlated scan leaves such tests to the query node. |
| sorted_routine_cursor_reevaluates_select_list (a regression) | Later rows used the loop's time zone | The select list was above the sort. | Built-in and inlinable calls are evaluated before the first row, if the first key is a column whose order no index has. |
| routine_cursor_sorted_by_expression_reevaluates_select_list (a regression) | The same | That rule knew only columns. | It covers aggregates, window functions and expressions over columns that no expression index reads (`TestSQL/plpgsql/cursors_sorted_by_expression`). |
| loop_sorted_by_constant_case_evaluates_unfetched_rows (a regression) | A row that is never fetched gave an error | PostgreSQL folds a `CASE` over parameters to an indexed column. | A key with a `CASE` or `COALESCE` whose first argument is constant counts as possibly indexed. If PostgreSQL sorts after all, later rows here use the later settings. |
| cursor_sorted_by_cast_reevaluates_select_list (in part) | Later rows used the loop's time zone | The rule skipped every cast and `COLLATE` that keeps the value. | It covers a wider integer type and another collation, unless an index has such a key (`TestSQL/plpgsql/cursors_sorted_by_relabeling`). |
| loop_sorted_by_foldable_expression_evaluates_unfetched_rows (a regression) | A row that is never fetched gave an error | PostgreSQL also folds a null or Boolean operand, an inlinable function and a wider `varchar`. | A key with one of those, any parameter or a user's function counts as possibly indexed (`isFoldable`). |
| sorted_cursor_evaluates_expensive_select_list_for_all_rows (a regression) | The first `FETCH` of a ranked search gave `53400` | PostgreSQL postpones an item that costs over 10 operators. | A sort by an expression evaluates nothing early if an item has over 10 calls or parses text for a search (`TestSQL/plpgsql/cursors_with_expensive_select_list`). |
| cursor_ignores_implicit_setting_reads | Text in an earlier `IntervalStyle`, precision or path | The watch knew no casts to text. | It records them. |

A comparison with PostgreSQL, and the plans' code, showed three siblings. A locking query, a join or a correlated subquery reads a batch of rows ahead, which lost all later rows if both tables had a policy. It gives `0A000` once the batch's last row fails its filter (`readAheadCheck`).
A filter such as `current_setting('admin') = 'on' OR id = 1` chooses one of two plans at the start, and gives `0A000` once that choice is wrong.

**Rejected.** Keeping stable values out of storage would widen the read locks of every portal with a row limit under a policy. Batches of one row would cost a join a round trip per row.
Refusing after any change of what a query has read would end loops that set the path or the tenant for each row.

**Cost.** A portal with a row limit or a cursor whose query has a stable call is planned twice, and its filtered rows carry their keys. A correlated scan of such a query locks and fetches the rows that only a stable test rejects.

**Limits.** These depend on the plan, also in PostgreSQL. Index bounds and hashed inputs keep the values of their start, and a join does not return to rows that it has rejected ahead.
A function that cannot be inlined runs after the sort, as in PostgreSQL's cursors, but not in its `FOR` loops.

**Tests.** The cases above, `TestSQL/access/suspended_queries`, `TestCursorTestsEachRowUnderTheCurrentSetting` and `TestStartedQueryRefusesRowsOfAnEarlierState`.

**Leads without a case.** A `FOR` loop with `COMMIT` ignores its body's local setting. `has_table_privilege` stays stale after `REVOKE`.

## DDL before the first `FETCH`

An inlinable function in `FROM` is planned at the first `FETCH`, so it saw the block's DDL since `DECLARE`: after `TRUNCATE` it had no rows. That `FETCH` now gets `55006` if one of the function's tables has other storage, another name or other columns, added ones aside.
Planning it under the catalog of `DECLARE` was rejected: `DECLARE` has not locked those tables, so another session may have replaced their storage.
Tests: `TestCursorOverSQLFunctionRefusesReplacedRows` and test/bugs/sql/cursor_over_sql_function_sees_later_ddl.

## Attempts, undone

An independent tester (a model) found eight regressions in the first version, fbaa31ff, and another the last two rows. Their cases are in test/bugs.

| Attempt | Result |
| --- | --- |
| A routine's cursor over a write ran at its first `FETCH`. | A definer's `DELETE` ran with the owner's privileges and the caller's settings (roles/definer_write_cursor_uses_settings_of_caller). Unrelated DDL failed it, and one without a `FETCH` lost the writes that 063643c6 makes. |
| One over a system relation was computed at `FETCH`. | `regclass` literals and comments came from the later catalog, so a migration lost rows with no error (sql/catalog_cursor_resolves_regclass_at_fetch, catalog_cursor_sees_later_comments). |
| A locking query under a policy read one row at a time. | 30,000 rows spent the default burst (sql/locking_loop_under_policy_exceeds_budget). |
| Each change of a stable value discarded the scan's batch. | A loop that set each row's time zone spent it too (sql/loop_that_sets_time_zone_exceeds_budget). |
| Every sort evaluated its select list first. | A row that is never fetched gave an error (sql/sorted_loop_evaluates_rows_beyond_limit). |
| A locking query then had the check of a join. | A loop that set the time zone got `0A000`, and a cursor returned the previous tenant's rows before a shared one (sql/locking_loop_that_sets_time_zone_gives_0A000, roles/locking_cursor_returns_rows_of_previous_tenant). Its batches now start at one row, stay so after a change, and every pending row is tested. |
| Any index on the first sort key then counted as an order. | It included hash indexes and the wrong position of nulls (sql/sorted_cursor_with_unusable_index_reevaluates_select_list), and missed expressions and groups (sql/cursor_in_expression_index_order_evaluates_all_rows). A sort evaluates early only if no index can have its order. |

## What stayed open until then

The first two attempts leave sql/routine_cursor_keeps_state_of_open, the `pg_settings` scenario of cursor_ignores_implicit_setting_reads, and catalog_cursor_loop_refuses_role_and_ddl.
sql/join_loop_that_sets_time_zone_gives_0A000 is a regression from `readAheadCheck`. That stays, because without it a join returns the previous tenant's rows.

A join omits the rows that it has rejected ahead, and returns an outdated row if the batch's last row still passes (sql/started_join_keeps_read_ahead_rows).
Testing every pending row would cost a batch for each row of a loop that changes a setting, and finds no omitted row.
An attempt gave joins the batches of a locking query: they start at one row, and stay so after a change. That case and join_loop_that_sets_time_zone_gives_0A000 passed, but a change after the second row still lost a row.
It did not land: it only moves the fault, and would cost a lookup join a round trip per row in a loop that changes a setting.

Another attempt watched all settings for every cursor that a routine computes at `OPEN`. cursor_ignores_implicit_setting_reads passed, but three of four catalog loops that call `set_config`, and work without it, got `0A000`. It did not land.

A cursor that is sorted by `id::bigint` evaluates its select list at each fetch if the planner reads that order from an index of `id` (sql/cursor_sorted_by_cast_reevaluates_select_list). An independent tester (a model) of SQL saw this on 063643c6 too.
The rule for a wider integer type does not reach it, because the plan has no sort. Adding one would make a loop that now streams a large table read and buffer all of it. A cast from `varchar` to `text` stays lazy, with or without an index.

A sort key with a parameter or a user's function leaves the select list above the sort, also where PostgreSQL sorts (sql/cursor_sorted_by_parameter_reevaluates_select_list, which passes on 063643c6).
Evaluating it early was tried, and failed loops for rows that they never fetch: PostgreSQL's plan depends on the parameter's value, which this planner does not have.

A sort by an unindexed column still evaluates expensive built-in calls for all rows (sql/cursor_sorted_by_column_evaluates_expensive_select_list, which passes on 063643c6).
No fix was tried. `isExpensiveAndStable` could cover columns too, but a `FOR` loop, which PostgreSQL evaluates early at any cost, would then use later settings.
