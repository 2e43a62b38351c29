# A definer's cursor runs its functions as the owner

**Found by** an independent tester (a model).

**How it shows.** A `SECURITY DEFINER` function returns a cursor whose query calls a function without that attribute. The latter returns rows that policies hide from the fetching role.

**Cause.** PL/pgSQL computes the rows of a cursor without volatile calls when it opens it, and so as the owner. PostgreSQL computes them at `FETCH`.

**Fix.** A PL/pgSQL cursor with a stable call computes each row at its first `FETCH`, and buffers it. So it also sees the settings of that time.
Some cursors are still computed in advance: `SCROLL` and `WITH HOLD` ones, and a routine's that write or read a system relation. If their rows can depend on the role, another role's `FETCH` gets `0A000`.

**Test.** test/bugs/sql/definer_cursor_runs_as_owner.

## Open

PostgreSQL checks `EXECUTE` on a query's functions at `OPEN`. Here each call checks it again, for the role that fetches, so a cursor whose query calls a private function gets `42501`.
A fix must skip that check only for the cursor's own calls.

**Test.** test/bugs/sql/definer_cursor_needs_execute_of_fetcher, an expected failure.
