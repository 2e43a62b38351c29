# A transaction that never committed saw a state that never existed

**Found by** an independent tester (a model).

**How it showed.** An implicit transaction read a table, another session committed a parent row, and the transaction inserted its child. Its later reads found no parent.
Another one read a key and then inserted it without an error. Both ended in an error or `ROLLBACK`.

**Cause.** A condition is checked against the latest state. If that was newer than the snapshot, only a transaction with a lock token advanced. The others relied on the commit's validation.

**Fix.** Such a transaction now validates its reads and advances its snapshot too.

**Cost.** One more round trip if a checked key has changed since the snapshot.

**Tests.** `TestConditionThatHoldsOnlyAfterTheSnapshotAdvancesIt` and test/bugs/transactions/failed_transaction_sees_orphan_row.

## Open

The reverse order remains: the condition holds, another session deletes the parent, and the transaction then takes or advances its snapshot. Its commit would fail, but until then it sees its own child without a parent.
A fix must make the verified conditions of an unlocked transaction part of its reads. Checking them again after each advance would be quadratic for a load with triggers. Neither was built.
test/bugs/transactions/failed_transaction_sees_deleted_parent shows it.
