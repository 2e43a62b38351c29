# A change of leader let blocks exceed the storage ceiling

**Found by** an independent tester (a model).

**How it showed.** With a ceiling of 20 MiB, 23 blocks opened before a change of leader and 23 after it committed 41 MB.

**Cause.** Only the leader's memory had the reservations of open blocks, and a block's commit was not checked again.

**Fix.** From cluster version 6 on, a handover carries the reservations with the lock table. A block's commit says that it has reserved its growth (`SizeLimitReserved`). If home has no such reservation,
it checks the ceiling, with the other reservations, in the critical section that orders the commit. A commit that was replayed, or has deferred writes, gets the same check if it adds over 64 KiB.

**Cost.** After a crash, such a `COMMIT` gets `40001` if later blocks have taken its space, or `54000` if it was replayed. Avoiding that needs a replicated write for each reservation.

**Tests.** `TestLostReservationsStayWithinTheStorageCeiling`, `TestBlocksWithinTheStorageCeilingCommitAfterLeaderCrash`,
test/bugs/containment/leader_change_exceeds_storage_ceiling and test/bugs/containment/leader_transfer_exceeds_storage_ceiling.

A refused statement at first dropped its block's earlier reservation, so `COMMIT` got `54000` after `ROLLBACK TO`. An independent tester (a model) found that, and the reservation now stays (test/bugs/containment/refused_statement_drops_storage_reservation).

## A returning leader

An independent tester (a model) paused a leader, and let it lead again after its successor had admitted other blocks. It still had the lock table and the reservations of its earlier term, so the same 41 MB committed.
From cluster version 6 on, a new term has only the reservations that the handover carries.

**Tests.** `TestReturningLeaderDiscardsStorageReservationsOfItsEarlierTerm` and test/bugs/containment/returning_leader_exceeds_storage_ceiling.
