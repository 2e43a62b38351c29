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
