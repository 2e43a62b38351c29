# A cursor returned rows that were committed after it opened

**Found by** an independent tester (a model).

**How it showed.** A job that inserted a row through a second connection for some of its fetched rows then fetched those too. Also, DDL did not wait for a block that had only run `DECLARE`, whose first `FETCH` got `40001`.

**Cause.** A block's snapshot advances with every read, because its locks protect what it has read. A cursor has not locked the rows that it has yet to read. `DECLARE` read nothing, so it took no snapshot and no lock.

**Fix.** `DECLARE` takes a snapshot and the locks of its catalog records. While a block that has only read has an open cursor, its queries read at that snapshot and then lock what they have read.
If that has changed since, the block continues without locks, as after idling.

**Cost.** One request for `DECLARE`, and one or two more for each read beside an open cursor. The block's other queries miss later commits until the cursor ends. Its first write gets `40001` if a row that it has read has changed since the cursor opened.

**Tests.** `TestCursorKeepsSnapshotOfDeclaration`, `TestBlockLocksTheRowsOfItsCursor`, `TestBlockCannotWriteAfterFetchingChangedRow`, `TestBlockSeesLatestCommitsAfterClosingCursor`, `TestDeclaredCursorOutlivesSchemaChange`,
test/bugs/clients/cursor_returns_rows_committed_after_it_opened and test/bugs/history/ddl_passes_declared_cursor.

## Open

The cursor still follows the block's snapshot once that advances: after a write, a row, table or advisory lock, a call of a volatile function, a utility statement that reads, or a new schema version. The result is serializable, but not PostgreSQL's.
test/bugs/clients/cursor_of_writing_block_sees_later_commits shows it.

A block that writes commits at the latest version, so it cannot return older rows. It would have to fail after any change of an unread row, or to lock all of them when the cursor opens. For a join or an index scan, that means
whole tables or computing the whole result. Neither has been implemented: the first fails batch jobs on a busy table, and the second stops that table's writers until the job ends.
