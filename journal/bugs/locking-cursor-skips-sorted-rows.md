# Locking cursors skipped other rows than PostgreSQL's

**Found by** an independent tester (a model) of the fixes, and a rerun of PostgreSQL's regression files.

**How it showed.** A cursor over a sorted `FOR UPDATE` subquery skipped rows that its block updated after the first `FETCH`, where PostgreSQL and
b8828e1 return them. With a join and `LIMIT`, skipped rows counted toward the limit. A cursor or `FOR` loop of PL/pgSQL, and a portal with
a row limit, skipped nothing.

**Cause.** The planner relied on the order of a locking subquery, where PostgreSQL sorts again, and put a top-N sort below the filter for
changed rows. Only `DECLARE` got a plan with that filter, and PL/pgSQL computed a cursor's rows at `OPEN`.

**Fix.** Every query that can be suspended gets the cursor plan, which sorts as PostgreSQL's does. A locking cursor of PL/pgSQL streams, and the
end of a routine's transaction reads its remaining rows. A `FOR` loop over a volatile or locking query reads ahead as PostgreSQL does:
10 rows and then 50 at a time, or one if the transaction can end.

**Cost.** A locking query that runs with a row limit is planned twice, and sorts all its rows under a `LIMIT` that no index serves.
A locking cursor of PL/pgSQL no longer moves backward (`55000`, as in PostgreSQL).

**Tests.** `TestSQL/plpgsql/locking_cursors`, `TestLockingPortalSkipsRowsWrittenSinceItStarted`, test/bugs/sql/locking_cursor_skips_sorted_rows and
routine_cursor_returns_updated_row.
