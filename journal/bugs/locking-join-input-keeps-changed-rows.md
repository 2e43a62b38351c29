# A locking input of a join kept the rows that its statement had changed

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `MERGE INTO t USING (SELECT id FROM t ORDER BY id FOR UPDATE) s ON t.id = s.id + 1` updated five of six rows, and PostgreSQL three.
A `LATERAL` query with `LIMIT 1 FOR UPDATE` returned a row that the statement had already updated.

**Cause.** Such an input [had no filter](locking-query-returns-own-writes.md), because PostgreSQL's result depends on its plan. It skips those rows where it streams the input, which
its default plans did here, and returns them under a merge join.

**Fix.** The input gives `0A000` at a row that the statement has changed, and the batches above it have one row. Skipping the row was rejected: it would silently drop updates
that b8828e1 and some plans of PostgreSQL make. Refusing at planning was rejected, because most such statements never change a later row. If the plan reads the whole input before
the first write, the result is that of PostgreSQL's merge join, as `TestSQL/query/locking_join_input` records.

**Cost.** A join with a locking input runs row by row if the statement updates that table or calls a user's volatile function. A statement that joins its target to the input by a
unique key or `ctid` keeps its batches, unless the input is lateral.

**Tests.** `TestLockingInputOfJoinNeverReturnsRowThatItsStatementHasChanged`, `TestSQL/query/locking_join_input`.
