# A transaction's own setval switched off the check of its values

**Found by** an independent tester (a model).

**How it showed.** A statement inserted a row and set the sequence to its ID. The leader crashed, and another client ran `LOCK TABLE` and `setval(max(id))`. Both committed, and the next insert got the same ID.

**Cause.** After a loss of its locks, a transaction requires the version of each sequence to be unchanged. Its own `setval` changes that version, so it dropped the check.

**Fix.** After its `setval`, the transaction reads the new version, and adopts it if its locks are still intact. A mismatch for such a sequence gives `40001`.

**Failed attempt.** Reporting an ordinary conflict passed the unit test, but not the case: a retry keeps the values that precede its `setval`.

**Cost.** Two more requests for a `setval` that follows an insert with that sequence. After a loss of its locks, such a transaction fails if another has set the sequence, even forward.

**What remains.** By reading the code, a retry or replay for another cause, such as a deadlock, still keeps those values while it holds no lock. No test shows it.

**Tests.** `TestValueOfAnInsertIsVerifiedAfterItsOwnSetSequence` and test/bugs/transactions/own_setval_skips_value_check.
