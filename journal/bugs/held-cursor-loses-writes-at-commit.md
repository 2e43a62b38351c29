# A retried `COMMIT` lost the writes of a `WITH HOLD` cursor

**Found by** an independent tester (a model) of the fixes. No release has it.

**How it showed.** A held cursor called a function that writes, other DDL committed, and `COMMIT` succeeded without the function's rows.

**Cause.** To match PostgreSQL, `COMMIT` had begun to compute the cursor's remaining rows. Its retry discarded their writes, and found the cursor complete.

**Fix.** That change was undone, and later [made again](held-cursor-runs-at-declare.md) so that no retry follows the first computed row.

**Tests.** test/bugs/sql/held_cursor_commit_loses_writes and held_cursor_commit_loses_inserts.
