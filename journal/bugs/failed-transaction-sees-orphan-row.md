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

## Open

The list holds about 5,000 conditions. Later ones are left to the commit, so a bulk load that ends in an error or `ROLLBACK` can still see such a row.
test/bugs/transactions/failed_bulk_load_sees_deleted_parent shows it.
