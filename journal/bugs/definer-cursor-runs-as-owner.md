# A cursor ran its functions under an earlier role or `search_path`

**Superseded.** [One rule](../started-queries.md) has replaced the mechanisms below, and their tests.

**Found by** independent testers (models).

**How it showed.** A `SECURITY DEFINER` function returned a cursor whose query called a function without that attribute. The latter returned rows that policies hide from the fetching role.
A `WITH HOLD` cursor kept its rows after `SET ROLE` or `SET search_path`. After its last row, its `COMMIT` omitted the writes that PostgreSQL's rewind makes under a new setting.

**Cause.** PL/pgSQL computed the rows of a cursor without volatile calls at `OPEN`, and `DECLARE` did not record the role and the path among the inputs of its rows.
PostgreSQL computes rows at `FETCH`. An execution also cached `current_user` until a setting changed, which leaving a definer does not do.

**Fix.** A PL/pgSQL cursor with a stable or user-defined call computes each row at its first `FETCH`, and buffers it. `EXECUTE` is checked for the role that has started the query, as in PostgreSQL.
Literals such as `'t'::regclass`, and the bodies of SQL functions that PostgreSQL inlines, are resolved with that role and its path.
A cursor without side effects keeps a second execution, which computes its rows again once they belong to another role or path. It gives `0A000` if the rows before its position then differ.
One rule (`SessionWatch`) covers rows that are computed in advance, at `FETCH` or again: a stored row, and the end of the rows, is stale while the role, the path or a setting
that its execution has read differs, and no move passes a stale position. The second execution is only a way to make the positions current.
From its first row on, a cursor keeps the result of a function scan, a sort or an aggregate, as PostgreSQL does. If the query also has other calls, or has a join, a subquery or
another operator whose retention depends on PostgreSQL's plan, the second execution only confirms the stored rows, and a difference gives `0A000`.
A routine's `OPEN` folds constants in PostgreSQL's order (`constantFolder`), so it evaluates exactly the immutable calls of constants that no constant condition skips.

**Failed attempts.** With only the first change, a cursor whose query calls a private function gave `42501` to the fetching role. The next version resolved literals and inlined functions at `FETCH`, which named another table
or lost rows, as an independent tester (a model) found. It also gave `0A000` for every row that was computed in advance or fetched twice.
The third computed every query again, which lost the rows of a function scan, and left calls of constants to `FETCH`, as another tester found.
The fourth also evaluated guarded calls at `OPEN`, which hung for one that does not terminate.
The fifth skipped every call after a condition that could be constant, whatever its value, so `(p IS NULL OR id >= p) AND code = f()` returned other rows. It also refused a started cursor
with `ORDER BY` or a join without comparing its rows. Testers found both.
The sixth tracked settings only for rows computed at `DECLARE`, and only the role and the path for others, so a restarted or a routine's cursor returned the previous tenant's rows, or none.
It also restarted before it checked the direction, which rewound a `NO SCROLL` cursor. An independent tester (a model) found both.

**Cost.** The errors of such a query move from `OPEN` to `FETCH`, as in PostgreSQL. Its cursor starts two executions, each of which evaluates the calls of constants.
Each lazily computed row compares the session state. In random sequences of moves and changes, about 1.5% now give `0A000` where the stored rows happened to be right.

**Later fixes.** [Started queries](started-query-mixes-session-states.md) covers sorts and filters, and what remains open for system relations and writes.

**Tests.** `TestSQL/access/cursors`, `TestCursorRefusesTheRowsOfAnotherIdentity`, `TestCursorComputesItsRowsAgainUnderAnotherIdentity`, test/bugs/sql/definer_cursor_runs_as_owner, definer_cursor_needs_execute_of_fetcher,
held_cursor_keeps_search_path_and_role, returned_cursor_resolves_regclass_at_fetch, definer_cursor_over_sql_function_loses_rows,
cursor_recomputes_function_scan_and_loses_rows and returned_cursor_calls_constant_function_at_fetch; `TestOpenDoesNotEvaluateAGuardedCall` and cursor_open_evaluates_guarded_call.
`TestSQL/plpgsql/constant_calls` and returned_cursor_defers_call_beside_parameter; `TestSQL/access/started_cursors` and started_cursor_refuses_after_path_change.
`TestRoutineCursorRewindsUnderTheCurrentSetting`, `TestCursorLoopChangesTheSearchPathAndTheSchema`, restarted_cursor_ignores_setting and no_scroll_cursor_rewinds_after_set.
