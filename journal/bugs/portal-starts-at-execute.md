# A portal saw the writes between its Bind and its Execute

**Found by** an independent tester (a model) of clients and protocols. asyncpg's `cursor()` only binds, and after a `DELETE` it returned no rows.

**Cause.** The first Execute fixed which of the transaction's writes a portal sees. PostgreSQL does that at Bind.

**Fix.** Before any other statement runs, the bound `SELECT` portals start as cursors. Storing the write position at Bind was rejected, because
a retry or a replay changes positions.

**Cost.** Such a transaction has used a cursor, and is not replayed.

**Tests.** `TestPortalSeesItsTransactionAsOfBind`, test/bugs/clients/portal_sees_writes_after_bind.
