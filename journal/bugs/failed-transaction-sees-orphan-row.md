# A transaction that never committed saw a state that never existed

**Found by** an independent tester (a model).

**How it showed.** An implicit transaction read a table, another session committed a parent row, and the transaction inserted its child. Its later reads found no parent.
Another one read a key and then inserted it without an error. Both ended in an error or `ROLLBACK`.

**Cause.** A condition is checked against the latest state. If that was newer than the snapshot, only a transaction with a lock token advanced. The others relied on the commit's validation.

**Fix.** Such a transaction now validates its reads and advances its snapshot too.

**Cost.** One more round trip if a checked key has changed since the snapshot.

**Tests.** `TestConditionThatHoldsOnlyAfterTheSnapshotAdvancesIt` and test/bugs/transactions/failed_transaction_sees_orphan_row.

## The reverse order

**How it showed.** The condition held, another session deleted the parent, and the transaction then took or advanced its snapshot. It saw its own child without a parent.

**Fix.** A transaction without write locks keeps each verified condition with its version. After a read at a later snapshot, it validates the existence of those keys up to there, and restarts on a change.
Adding them to the read set was rejected: condensing that set would make a large insert conflict with every other one.

**Cost.** One more round trip for such a read, if its range has changed since the check. Storage reads no key of an unchanged index.

**Tests.** `TestConditionMustHoldAtTheSnapshotOfALaterRead` and test/bugs/transactions/failed_transaction_sees_deleted_parent.

## Bulk writes

**How it showed.** The list holds about 5,000 conditions, and later ones were left to the commit. So were those of a bulk write whose block had lost its locks.

**Fix.** The write buffer has every condition. Before the client sees an outcome at a snapshot at which they have not been verified, the coordinator asks home whether any of their indexes has changed.
If so, it verifies all of them at that snapshot (`internal/kvclient/bulk_conditions.go`). It uses only requests that 063643c6 serves.

**Rejected.** A pass after each read is quadratic for a `COPY` whose trigger reads. A check of each index's span fails beside any other insert, and scans a large parent table.

**Cost.** One round trip per such output, and one more read of every condition's key if another transaction has written one of those indexes. A commit needs neither.
A transaction that streams many results after a bulk write, beside other writers of its tables, repeats that pass for each of them. In one run, a routine with 20,000 inserts and 6 MB of notices took 1.9 s in place of 0.4 s.

**Tests.** `TestBulkConditionMustHoldAtTheSnapshotOfTheOutput`, `TestBulkConditionsOfUnchangedIndexesNeedOneRequest` and test/bugs/transactions/failed_bulk_load_sees_deleted_parent.

## Inserts after a bulk write repeated its verification

**Found by** an independent tester (a model), as a regression of that fix.

**How it showed.** A read, a load of 50,000 rows and 1,000 `INSERT ... RETURNING` in one query got `53400` beside writes to another table.

**Cause.** An empty span was known to be empty only at the latest version. Each insert into it therefore required the whole pass again, at an unchanged snapshot.

**Fix.** The search for an empty span also reads at the transaction's snapshot. A verification forgets the spans of other snapshots.

**Cost.** One more read per index of a bulk insert, if the database has changed since the snapshot.

**Tests.** `TestInsertsAfterABulkWriteDoNotRepeatItsVerification`, `TestBulkInsertOfAKeyThatWasDeletedAfterTheSnapshotConflicts` and test/bugs/transactions/inserts_after_bulk_write_exhaust_budget.

## A row count showed an orphan

**Found by** an independent tester (a model).

**Cause.** A write without `RETURNING` is verified by `CheckWrite`, which skipped the conditions of a bulk write.

**Fix.** It verifies them, until they have taken 4 passes.

**Tests.** `TestBulkConditionMustHoldAtTheSnapshotOfTheOutput`, `TestRowCountsAfterABulkWriteTakeABoundedNumberOfPasses` and test/bugs/transactions/row_count_after_bulk_load_shows_orphan.

## Open

Each statement of a transaction that locks only its reads advances the snapshot. Beside other writers of the loaded table or its parents, each verification is then a new pass.

- After 4 passes, a row count is not verified, and can include an orphan. The commit still verifies every condition, so nothing wrong is stored. The expected failure is
  test/bugs/transactions/late_row_count_after_bulk_load_shows_orphan. **Failed attempt:** without the bound, a load of 50,000 rows and 6,000 updates had not ended after about 60 s. They take 2 s with it.
- Returned rows are always verified, so 1,000 `UPDATE ... RETURNING` after such a load take over 15 s. The expected failure is test/bugs/transactions/results_after_bulk_write_repeat_verification.
  A transaction block locks its conditions, and needs no pass.

Locking the load's spans after the first passes would end both. It was not built, because two such loads would deadlock where neither can be retried.

The passes before row counts double or triple the cost of a large load beside another writer. An independent tester (a model) got `53400` for 1.2 million rows and 9 updates, which 063643c6 allows.
They stay, because the old fault was a wrong answer. The expected failure is test/bugs/transactions/row_counts_after_bulk_write_exhaust_budget.
