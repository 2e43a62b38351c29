# `COMMIT` divided an HTTP batch

**Found by** an independent tester (a model) of transactions. `INSERT; COMMIT; SELECT 1 / 0` gave status 400 and stored the row. After `COMMIT`, a
read-only batch could write.

**Cause.** Only a routine's `COMMIT` tested for a batch.

**Fix.** `COMMIT` and `ROLLBACK` give `2D000` unless they are the batch's last statement and have no `AND CHAIN`.

**Cost.** A batch of several transactions is refused, before any of them commits.

**Tests.** `TestBatchIsTransactionBlock`, test/bugs/transactions/http_batch_commits_in_part.
