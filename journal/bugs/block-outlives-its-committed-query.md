# A block took no locks after a query that ends with `COMMIT`

**Found by** an independent tester (a model) of clients' histories, 27 times in 30,752 random transactions without faults.

**How it showed.** `BEGIN; SAVEPOINT s; ...; COMMIT` failed in the middle, and the client continued after `ROLLBACK TO`. Others passed its later writes, and its `COMMIT` failed. So did a block
that was replayed during a query such as `UPDATE ...; COMMIT`.

**Cause.** A query that ends with `COMMIT` can run again as a whole, so a storage transaction that began in it took no locks.

**Fix.** A query with a savepoint is not treated that way, and a block that has locked keeps locking. Nor is a query that uses a cursor or changes a prepared statement, which no retry
undoes: another tester (a model) got `40001` from one with `FETCH`.

**Cost.** Such a query needs the round trips of a block.

**Tests.** `TestBlockLocksAfterAQueryThatEndsWithCommit`, `TestQueryWithACursorLocksItsBlock`.
