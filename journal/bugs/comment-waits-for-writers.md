# `COMMENT ON` waited for the writers of its table

**Found by** an independent tester (a model) of [the fix to waits](ddl-does-not-wait-for-idle-writer.md), which had turned a `55P03` after 5 s into a wait without limit.

**How it showed.** `COMMENT ON` and `SET STATISTICS` waited for an idle block that had written the table. PostgreSQL does not wait.

**Cause.** Both change the table's record, and any change of it counted as one under which the table's users cannot continue.

**Fix.** Two records that differ only in comments and column tuning are the same definition. DDL takes no lock for such a change, and a transaction adopts it as it does unrelated DDL. A block now shares a key below the record's,
so that the write of the record alone does not wait for it. Whatever shows a comment reads the whole catalog, and still makes the DDL wait.

**Cost.** Comparing two versions of a changed table decodes and encodes both. A comment on a function, type, sequence or schema still waits as any change of it does.

**Tests.** `TestCommentLeavesTheUsersOfItsTableRunning`, `TestWaitThatPostgreSQLLacksEnds`, test/bugs/clients/comment_waits_for_idle_writer.
