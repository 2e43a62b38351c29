# A cursor ran its functions under an earlier role or `search_path`

**Found by** independent testers (models).

**How it showed.** A `SECURITY DEFINER` function returned a cursor whose query called a function without that attribute. The latter returned rows that policies hide from the fetching role.
A `WITH HOLD` cursor kept its rows after `SET ROLE` or `SET search_path`. After its last row, its `COMMIT` omitted the writes that PostgreSQL's rewind makes under a new setting.

**Cause.** PL/pgSQL computed the rows of a cursor without volatile calls at `OPEN`, and `DECLARE` did not record the role and the path among the inputs of its rows.
PostgreSQL computes rows at `FETCH`. An execution also cached `current_user` until a setting changed, which leaving a definer does not do.

**Fix.** A PL/pgSQL cursor with a stable or user-defined call computes each row at its first `FETCH`, and buffers it. `EXECUTE` is checked for the role that has started the query, as in PostgreSQL.
A cursor whose rows are computed in advance gives `0A000` after a change of the role, or of the path, on which they can depend. So does a second fetch of a buffered row.
A function with its own role or path may count the rows and return the rewound cursor, so its cursor keeps a second execution, which computes them again from the start.

**Failed attempt.** With only the first change, a cursor whose query calls a private function gave `42501` to the fetching role.

**Cost.** The errors of such a query move from `OPEN` to `FETCH`, as in PostgreSQL. The `0A000` also reaches cursors whose functions would have returned the same rows.

**Tests.** `TestSQL/access/cursors`, `TestCursorRefusesTheRowsOfAnotherIdentity`, test/bugs/sql/definer_cursor_runs_as_owner, definer_cursor_needs_execute_of_fetcher and held_cursor_keeps_search_path_and_role.
