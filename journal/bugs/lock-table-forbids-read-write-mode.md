# `LOCK TABLE` forbids a later `SET TRANSACTION READ WRITE`

**Found by** an independent tester (a model) of the core.

**How it shows.** In a `READ ONLY` block that has run only `LOCK TABLE` or `SET CONSTRAINTS`, it gives `25001`. PostgreSQL accepts it, because neither takes a snapshot.

**Cause.** Both statements count as the block's first query, at which a read-only block pins its snapshot and catalog and takes no lock.

**Open.** No fix has been tried. Accepting the change of mode alone would let a block write without the table lock that it has requested.

**Test.** The expected failure test/bugs/transactions/lock_table_forbids_read_write_mode.
