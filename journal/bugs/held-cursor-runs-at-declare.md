# A `WITH HOLD` cursor called its volatile functions at `DECLARE`

**Found by** an independent tester (a model) of SQL. Models reported the two siblings.

**How it showed.** A `nextval` after `DECLARE` got a later value than the cursor's rows, and a cursor that was closed early had run its functions for every row.
A `SCROLL` cursor returned the same `nextval` when it fetched a row twice, where PostgreSQL takes a new one. `DISCARD ALL` and `RESET ALL` left a custom parameter undefined, where PostgreSQL leaves it empty.

**Cause.** A held cursor was computed at once, because the first lazy version [lost writes](held-cursor-loses-writes-at-commit.md) when `COMMIT` was retried.

**Fix.** `COMMIT` computes the remaining rows as a `FETCH` would. It first verifies the schema, while a retry is still harmless, and then makes its unit final. Later DDL is adopted as it is during a
streamed result, and only the storage commit is repeated. An implicit transaction that continues after such a `DECLARE` restarts with locks.

PostgreSQL computes a row again when a cursor moves backward, and at `COMMIT` rewinds a held cursor that can scroll. Whether it calls the functions again depends on its plan, so that was not copied. The session counts its side
effects, and gives `0A000` where the count shows that a second call could matter. Refusing every volatile cursor that can scroll was rejected: functions are volatile by default, and a held cursor usually can scroll.

**Failed attempt.** The first version deferred every volatile held cursor. A tester (a model) showed that a function which is volatile only by default then failed the `COMMIT`: with `40001` after DDL on another function, with `55P03` behind an idle
writer, and with `0A000` for its `SET` clause. `DECLARE` now computes the rows until one is about to write, lock a row, or change a sequence or a session's lock. Only then does it restart, and defer them. Settings do not count.
That restart at first advanced the snapshot, so a block whose reads had changed got `40001` for a cursor with `nextval`, as another tester (a model) found. A transaction without writes now restarts at its snapshot.

**Cost.** The `0A000` also reaches queries for which PostgreSQL's plan stores the rows, such as a backward fetch from a `SCROLL` cursor with `ORDER BY random()` after a write. A held cursor whose function writes must be `NO SCROLL` if it is fetched before
its `COMMIT`, and the errors of its remaining rows belong to that `COMMIT`. Its rows before the first effect are computed twice.

**Third version.** A held cursor without such effects still ran at `DECLARE`, so its functions missed the block's later writes, and omitted their own writes that follow from those. `DECLARE` now lists the tables that they use, and keeps a second
execution that has not started. If the transaction then changes one of those tables, the next `FETCH` or the `COMMIT` switches to it. It first passes the fetched rows, with the writes and the random values of `DECLARE`, and gives `0A000` if a column that is not volatile differs.
Any other cursor behaves as before, so the failed attempt's errors do not return. Refusing the `FETCH` was rejected: a loop that updates the rows which it fetches is plain use.

Such a cursor is computed twice, and repeats its notices. Of 288 combinations of query, write and fetch order, 131 differed from PostgreSQL 17 before, and 3 do now. In those, PostgreSQL's `COMMIT` rewinds a scrollable cursor and repeats the writes of its fetched rows.
Two give `0A000`. In the third, the rows had no effect when they were fetched, and have none at `COMMIT`. A change of a setting or of `currval` alone does not cause the switch.

**Fourth version.** Both now give `0A000` (test/bugs/sql/held_cursor_ignores_later_session_state). `DECLARE` records the settings that the query reads by name, the time zone, `currval` and `lastval`.
A later `FETCH` or `COMMIT` fails if one differs and the cursor has not ended, so an unrelated `SET` has no effect. So are [the role and the `search_path`](definer-cursor-runs-as-owner.md), but no other setting that functions read implicitly.
If a scrollable cursor's functions use a changed table after its first row, `COMMIT` computes the fetched rows again in a third execution, and fails if they now have an effect.

**Attempt, undone.** A change of the settings caused the switch, and so did any effect if the functions used no table. That corrected a cursor that had not moved. One that had moved got `0A000`, also
after an unrelated `SET LOCAL statement_timeout` or `INSERT` if its only column called `clock_timestamp()` or `gen_random_uuid()`, which is right today. A cursor without a volatile function, such as one that calls `current_setting`, still missed the `SET`.

A tester (a model) found a regression: `COMMIT` computed `SELECT * FROM f()` again after its first `FETCH`, and gave `0A000` after a `TRUNCATE` or for a column with `clock_timestamp()`. A cursor that has moved now switches only if its
functions have started a query after the first row (`TestHeldCursorKeepsTheRowsThatItsFirstFetchHasComputed`). If such a cursor has one row, a second fetch of it returns the stored row.

**Tests.** `TestSQL/session/volatile_cursors`, `TestCommitOfAHeldCursorSurvivesUnrelatedDDL`, `TestHeldCursorOfAnImplicitTransactionRunsAtItsEnd`, `TestCursorRefusesWhatPostgreSQLMayComputeAgain`, `TestHeldCursorWithoutSideEffectsLeavesNothingToCommit`, `TestHeldCursorWithEffectsKeepsTheSnapshotOfABlockWithoutLocks`,
`TestHeldCursorFunctionsSeeTheWritesBeforeTheirFetch`, `TestRecomputedHeldCursorRepeatsItsOrderOrFails`, test/bugs/sql/held_cursor_calls_functions_at_declare, held_cursor_function_misses_later_writes and held_cursor_omits_later_effects.
