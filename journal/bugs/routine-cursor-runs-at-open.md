# A committing routine's cursor called its volatile functions at `OPEN`

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** In a routine with `COMMIT`, `ROLLBACK` or `CALL`, a cursor over `nextval` took five values although one row was fetched.

**Cause.** Its rows must outlive the transaction, so it computed them all at once.

**Fix.** It computes and buffers each row at its first fetch, and the remaining rows when the routine ends a transaction. It still moves backward. An error in a later row now comes from that fetch, `COMMIT` or `ROLLBACK`.

**Open.** At `COMMIT`, PostgreSQL computes a loop's cursor again from its first row unless it is `NO SCROLL`, and closes a cursor of `OPEN` without computing its other rows
(test/bugs/sql/routine_cursor_is_not_recomputed_at_commit). Both differences predate the fix, and no fix was tried for them. The first would repeat the writes of existing routines, and the second would close cursors that they can still use.

**Open regression,** from an independent tester (a model). The remaining rows of an unclosed cursor can fail that `COMMIT`, for example after a drop of their sequence
(test/bugs/sql/routine_commit_runs_abandoned_cursor). No fix was tried. The change stays, because the old bug was silent and needed only a fetch.

**Tests.** `TestSQL/plpgsql/lazy_cursors`, test/bugs/sql/routine_cursor_calls_functions_at_open.
