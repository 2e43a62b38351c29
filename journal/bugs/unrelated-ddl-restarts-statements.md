# DDL on other tables starved long statements

**Found by** independent testers (models) of transactions and of clients.

**How it showed.** Beside a periodic `TRUNCATE` of another table, a `SELECT` of 0.2 s got `40001` after 100 attempts, and a streamed result failed at once.

**Cause.** Every request had to carry the current schema version. Only a block that had only read could keep its schema, and only `COPY FROM` could adopt a new one.

**Fix.** A query keeps its schema with its snapshot once home has confirmed both. A statement that has restarted, or that streams, adopts a catalog in which everything that it uses is
unchanged, and validates its reads. DDL never does, because its result would lack the adopted changes. There is no cost.

**Tests.** `TestUnrelatedDDLRestartsAWriteAtMostOnce`, test/bugs/transactions/unrelated_ddl_starves_statement and test/bugs/clients/streamed_read_fails_on_unrelated_ddl.
