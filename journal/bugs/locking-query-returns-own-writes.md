# A locking query returned the rows that its statement had written

**Found by** an independent tester (a model) of views.

**How it showed.** `SELECT finish_job(id) FROM job FOR UPDATE` returned every row, and PostgreSQL none. Likewise
`WITH old AS (SELECT ... FOR UPDATE) UPDATE ... RETURNING (TABLE old)` returned the old value, and PostgreSQL NULL.

**Cause.** PostgreSQL computes the select list, then locks the row, and skips it if its own transaction has changed it since the statement
began. Only cursors had that filter, and they applied it before the select list.

**Fix.** The plan locks, computes a volatile select list, and then applies the filter, also to the tables of a view or a simple subquery.
Locking first keeps a function from running for the rows that `SKIP LOCKED` passes, which was the objection to copying PostgreSQL's order.
A batch of locks notes for each row whether it was written before it was read, so that the conditions of later rows do not count.

A locking input of a join or of `MERGE` has [its own entry](locking-join-input-keeps-changed-rows.md).

The first version missed `INSERT ... SELECT ... FOR UPDATE ON CONFLICT DO UPDATE`, which read a batch of source rows before its first update. It now reads
one row at a time if it locks its own target, or if an update of the target runs a user's function.

**Cost.** In a statement that can write, such a query has no top-N sort, and looks up each row in the write buffer. Such an upsert looks up its conflicts row by row.

**Tests.** `TestSQL/query/locking_own_writes`, test/bugs/sql/locking_query_returns_own_update.
