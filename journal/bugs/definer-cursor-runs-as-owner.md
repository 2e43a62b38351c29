# A cursor ran its functions under an earlier role or `search_path`

**Found by** independent testers (models).

**How it showed.** A `SECURITY DEFINER` function returned a cursor whose query called a function without that attribute. The latter returned rows that policies hide from the fetching role.
A `WITH HOLD` cursor kept its rows after `SET ROLE` or `SET search_path`. After its last row, its `COMMIT` omitted the writes that PostgreSQL's rewind makes under a new setting.

**Cause.** PL/pgSQL computed the rows of a cursor without volatile calls at `OPEN`, and `DECLARE` did not record the role and the path among the inputs of its rows.
PostgreSQL computes rows at `FETCH`. An execution also cached `current_user` until a setting changed, which leaving a definer does not do.

**Fix.** A PL/pgSQL cursor with a stable or user-defined call computes each row at its first `FETCH`, and buffers it. `EXECUTE` is checked for the role that has started the query, as in PostgreSQL.
Literals such as `'t'::regclass`, and the bodies of SQL functions that PostgreSQL inlines, are resolved with that role and its path.
A cursor without side effects keeps a second execution, which computes its rows again once they belong to another role or path. It gives `0A000` if the rows before its position then differ.
From its first row on, it keeps the result of a function scan, a sort or an aggregate, as PostgreSQL does. It then gives `0A000` if the query also has other calls, or has a join, a subquery or
another operator whose retention depends on PostgreSQL's plan. A routine's `OPEN` evaluates the immutable calls of constants, unless a condition of constants or parameters can guard them.

**Failed attempts.** With only the first change, a cursor whose query calls a private function gave `42501` to the fetching role. The next version resolved literals and inlined functions at `FETCH`, which named another table
or lost rows, as an independent tester (a model) found. It also gave `0A000` for every row that was computed in advance or fetched twice.
The third computed every query again, which lost the rows of a function scan, and left calls of constants to `FETCH`, as another tester found.
The fourth also evaluated guarded calls at `OPEN`, which hung for one that does not terminate.

**Cost.** The errors of such a query move from `OPEN` to `FETCH`, as in PostgreSQL. Its cursor starts two executions, each of which evaluates the calls of constants.

**Tests.** `TestSQL/access/cursors`, `TestCursorRefusesTheRowsOfAnotherIdentity`, `TestCursorComputesItsRowsAgainUnderAnotherIdentity`, test/bugs/sql/definer_cursor_runs_as_owner, definer_cursor_needs_execute_of_fetcher,
held_cursor_keeps_search_path_and_role, returned_cursor_resolves_regclass_at_fetch, definer_cursor_over_sql_function_loses_rows,
cursor_recomputes_function_scan_and_loses_rows and returned_cursor_calls_constant_function_at_fetch; `TestOpenDoesNotEvaluateAGuardedCall` and cursor_open_evaluates_guarded_call.

## Open

A started `SCROLL` or held cursor with a stable or user-defined call, and an `ORDER BY` that an index satisfies or a join, gives `0A000` after a change of the role or the `search_path`,
even if its rows would be identical (test/bugs/sql/started_cursor_refuses_after_path_change). At `COMMIT`, that rolls the block back. 063643c6 commits.
`GetRetention` cannot tell whether PostgreSQL's plan keeps those rows, so the second execution is discarded. A fix would compare its rows, and refuse only if they differ.

A guarded call of constants runs at `FETCH`, with that role and path, although PostgreSQL evaluates it at `OPEN` if the guard lets it through.

An independent tester (a model) showed that the deferral of guarded calls gives wrong rows, which 063643c6 did not: with `(p IS NULL OR id >= p) AND code = f()`, `f()` runs under the `search_path` of the `FETCH`.
`isGuarded` ignores the guard's value. Undoing it would bring back a hang at `OPEN`; the guard should be evaluated instead, which has not been tried. The expected failure is test/bugs/sql/returned_cursor_defers_call_beside_parameter.
