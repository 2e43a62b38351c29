# A `WITH HOLD` cursor called its volatile functions at `DECLARE`

**Found by** an independent tester (a model) of SQL. Models reported the two siblings.

**How it showed.** A `nextval` after `DECLARE` got a later value than the cursor's rows, and a cursor that was closed early had run its functions for every row.
A `SCROLL` cursor returned the same `nextval` when it fetched a row twice, where PostgreSQL takes a new one. `DISCARD ALL` and `RESET ALL` left a custom parameter undefined, where PostgreSQL leaves it empty.

**Cause.** A held cursor was computed at once, because the first lazy version [lost writes](held-cursor-loses-writes-at-commit.md) when `COMMIT` was retried.

**Fix.** `COMMIT` computes the remaining rows as a `FETCH` would. It first verifies the schema, while a retry is still harmless, and then makes its unit final. Later DDL is adopted as it is during a
streamed result, and only the storage commit is repeated. An implicit transaction that continues after such a `DECLARE` restarts with locks.

PostgreSQL computes a row again when a cursor moves backward, and at `COMMIT` rewinds a held cursor that can scroll. Whether it calls the functions again depends on its plan, so that was not copied. The session counts its side
effects, and gives `0A000` where the count shows that a second call could matter. Refusing every volatile cursor that can scroll was rejected: functions are volatile by default, and a held cursor usually can scroll.

**Cost.** The `0A000` also reaches queries for which PostgreSQL's plan stores the rows, such as a backward fetch from `ORDER BY random()` after a write. A held cursor whose function writes must be `NO SCROLL` if it is fetched before
its `COMMIT`. The errors and the memory of the remaining rows now belong to `COMMIT`. A cursor whose function only raises notices, or calls `random()`, returns its stored rows.

**Tests.** `TestSQL/session/volatile_cursors`, `TestCommitOfAHeldCursorSurvivesUnrelatedDDL`, `TestHeldCursorOfAnImplicitTransactionRunsAtItsEnd`, `TestCursorRefusesWhatPostgreSQLMayComputeAgain`,
test/bugs/sql/held_cursor_calls_functions_at_declare.
