# A committing routine's cursor called its volatile functions at `OPEN`

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** In a routine with `COMMIT`, `ROLLBACK` or `CALL`, a cursor over `nextval` took five values although one row was fetched.

**Cause.** Its rows must outlive the transaction, so it computed them all at once.

**Fix.** It computes and buffers each row at its first fetch, and the remaining rows of a `FOR` loop's cursor when the routine ends a transaction. It still moves backward. An error in a later row now comes from that fetch, `COMMIT` or `ROLLBACK`.

**Regression,** from an independent tester (a model). The first version completed every open cursor, so an unclosed one could fail the `COMMIT`, for example after a drop of its sequence.
As in PostgreSQL, the end of the transaction now closes every cursor of `OPEN`.

**Failed attempt.** Cursors that store all their rows at first stayed usable, for the routines written on b8828e1. An independent tester (a model) of the clients showed that a loop which leaves one open
before each `COMMIT` then got `54000` after 1,000 iterations, and that such a cursor returned rolled-back rows.

**Cost.** A routine that fetches from a cursor of `OPEN` after a `COMMIT` gets PostgreSQL's `34000`.

**Documented difference.** At `COMMIT`, PostgreSQL computes a loop's cursor again from its first row if its plan can scan backward (test/bugs/sql/routine_cursor_is_not_recomputed_at_commit).
That cannot be copied without PostgreSQL's planner. A loop that commits over `SELECT nextval('s') FROM t WHERE id > 0`, with three rows, took four values under a sequential or index scan, and three under a bitmap scan.
Here it always takes three.

**Tests.** `TestSQL/plpgsql/lazy_cursors` and `cursors_at_commit`, test/bugs/sql/routine_cursor_calls_functions_at_open, routine_commit_runs_abandoned_cursor and routine_commit_keeps_unclosed_cursors.
