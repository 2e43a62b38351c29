# A definer's cursor runs its functions as the owner

**Found by** an independent tester (a model).

**How it shows.** A `SECURITY DEFINER` function returns a cursor whose query calls a function without that attribute. The latter returns rows that policies hide from the fetching role.

**Cause.** PL/pgSQL computes the rows of a cursor without volatile calls when it opens it, and so as the owner. PostgreSQL computes them at `FETCH`.

**Fix.** None has been tried. Such a cursor could stream, as a volatile one does, or give `0A000` to another role.

**Test.** The expected failure test/bugs/sql/definer_cursor_runs_as_owner.
