# A cursor returns rows that were committed after it opened

**Found by** an independent tester (a model).

**How it showed.** A job that inserted a row through a second connection for some of its fetched rows then fetched those too. Also, DDL did not wait for a block that had only run `DECLARE`, whose first `FETCH` got `40001`.

**Cause.** A block's snapshot advances with every read, because its locks protect what it has read. A cursor has not locked the rows that it has yet to read. `DECLARE` read nothing, so it took no lock.

**Failed attempts.** 2df3b49e made a block that had only read keep its snapshot while it had an open cursor. Another tester showed that the block's other queries then missed acknowledged commits,
and that its first write got `40001`. That broke a guarantee, so it was undone.
It also made `DECLARE` read one unused key, to take the locks of its catalog records. The reads of a new statement take update locks, so blocks with generated cursor names excluded each other on that key:
21 blocks/s in place of 150, as an independent tester (a model) showed. That was undone too.

**Fix of the `40001`.** A `DECLARE` that is its block's first read reads an unused key of its own. That takes the catalog locks and a snapshot.
Once DDL had passed an idle block, every later `FETCH` got `40001` too, because it verified the latest schema. It now keeps the schema of its snapshot, as a query does.
Such a `DECLARE` waits for admission, and for running DDL on its tables.
It also reads if it runs again under a newer catalog, which has discarded its first read. So does a bound portal when another statement starts it.
A query or a `DO` that reads no row verified the latest schema too, and needed a replay. It now reads an unused key after a schema change (`checkAsReader`), and so decides as a table read does.
A query of the catalog still needs the replay. Under the schema of the snapshot, its result failed the replay of a later write (test/bugs/history/write_after_catalog_query_gets_40001).

**Tests.** `TestQueryWithoutReadOutlivesDDL`, test/bugs/history/query_without_read_gets_40001_after_ddl, `TestRestartedDeclarationTakesASnapshot`, test/bugs/history/declare_after_earlier_ddl_takes_no_snapshot, `TestFirstFetchOutlivesDDL`, `TestLaterFetchOutlivesDDL`, test/bugs/history/ddl_passes_declared_cursor, `TestDeclarationsOfTwoBlocksLockNoCommonKey`, `TestBlockLocksTheRowsOfItsCursor`, `TestQueryBesideCursorSeesLatestCommits`,
test/bugs/transactions/blocks_with_generated_cursor_names_run_serially and test/bugs/clients/query_beside_cursor_misses_acknowledged_commit.

**Fix for a bound portal.** It had neither a snapshot nor a lock, so it had no rows after another session's `TRUNCATE`. A `Sync` within a block now starts it as a cursor, and its block can no longer be replayed.
Tests: `TestSyncStartsABoundPortal` and test/bugs/clients/bound_portal_sees_later_commits.

**Fix for a description.** It needed the latest schema, and so a replay. That of a query or a utility statement now chooses its schema as a query does. Under an older one it fixes no parameter types, as in a `READ ONLY` block.
Tests: `TestDescriptionKeepsTheSchemaOfItsBlock` and test/bugs/history/description_gets_40001_after_ddl.

**Fix of the rows.** A cursor [reads and locks its first 4 MiB](../started-queries.md) when it opens, and a block that has only read keeps that snapshot for the rest.
Tests: `TestCursorOmitsLaterCommits`, `TestWritingBlockLocksTheUnfetchedRowsOfItsCursor`, `TestBlockWritesAfterALargeCursorOnlyIfItsRowsHold`,
test/bugs/clients/cursor_returns_rows_committed_after_it_opened and cursor_of_writing_block_sees_later_commits.

## Open

The rest of a larger result follows the snapshot once the block writes or another query advances it, and so do all rows of a volatile or locking query (test/bugs/clients/volatile_cursor_sees_later_commits). The result is serializable, but not PostgreSQL's.

A block's other queries and its commit use the latest version, so its cursor cannot return older rows. The block would have to fail after any change of an unread row, or to lock all of them when the cursor opens.
The first fails batch jobs on a busy table, and the second stops that table's writers until the job ends.
