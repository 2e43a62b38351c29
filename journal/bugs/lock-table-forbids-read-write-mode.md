# `LOCK TABLE` forbade a later `SET TRANSACTION READ WRITE`

**Found by** an independent tester (a model) of the core.

**How it showed.** In a `READ ONLY` block that had run only `LOCK TABLE` or `SET CONSTRAINTS`, it gave `25001`. PostgreSQL accepts it, because neither takes a snapshot.

**Cause.** Both statements count as the block's first query, at which a read-only block pins its snapshot and catalog and takes no lock.

**Fix.** A block that has run no statement with a snapshot can change its mode. It then releases the pinned snapshot, and takes the table and catalog locks that it has omitted (`endSnapshotOnlyMode`).

**Cost.** The wait for an `ACCESS SHARE` lock happens at that `SET`, also after `NOWAIT`. A transaction without `BEGIN` still gets `25001`.

**Tests.** `TestReadWriteModeFollowsStatementsWithoutSnapshot`, `TestReadWriteModeLocksTheTablesOfAReadOnlyBlock` and test/bugs/transactions/lock_table_forbids_read_write_mode.
