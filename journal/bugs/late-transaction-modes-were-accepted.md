# Late transaction modes were accepted

**Found by** an independent tester (a model). `SET TRANSACTION DEFERRABLE` succeeded after a query, where PostgreSQL gives `25001`. A block with a deferred
foreign key check committed after `SET TRANSACTION READ ONLY`, where PostgreSQL gives `25006`.

**Cause.** `transaction_deferrable` was an ordinary parameter. PostgreSQL's foreign key check is a `SELECT FOR KEY SHARE`, and ours is no statement, so it did not test the access mode.

**Fix.** Each assignment of that parameter, and each such check that reads a permanent table, tests the transaction's state. As a sibling, `RESET` of the three transaction modes now gives `0A000`.

**Failed attempt.** Any use of the database counted as a query, so `DEFERRABLE` was refused after `LOCK` and after a routine's `COMMIT`, as an independent tester (a model) found. Now only a client's statement
for which PostgreSQL takes a snapshot counts. A routine's queries after its `COMMIT` do not, which accepts more than PostgreSQL.

**Tests.** `TestSQL/session/late_transaction_mode`, recorded from PostgreSQL 17, and test/bugs/sql/deferrable_mode_is_refused_before_first_query.
