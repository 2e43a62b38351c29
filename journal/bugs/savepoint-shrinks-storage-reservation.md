# A rollback to a savepoint let blocks exceed the storage ceiling

**Found by** an independent tester (a model).

**How it showed.** Blocks inserted a row, deleted it under a savepoint and rolled back. With a ceiling of 20 MiB, those of two query nodes committed 38 MB.

**Cause.** Home replaced a block's reservation by the smaller growth under the savepoint, and `ROLLBACK TO` sends no check.

**Fix.** A reservation never shrinks. A block that has ever held one commits with `SizeLimitReserved`, so the ceiling applies if home has lost it.

**Cost.** Space that a block frees of its own writes counts toward the ceiling until the block ends.

**Tests.** `TestRollbackToSavepointKeepsTheStorageReservation` and test/bugs/containment/rollback_to_savepoint_exceeds_storage_ceiling.
