# A rollback to a savepoint let blocks exceed the storage ceiling

**Found by** two independent testers (models).

**How it showed.** Blocks inserted a row, deleted it under a savepoint and rolled back. With a ceiling of 20 MiB, those of two query nodes committed 38 MB.

**Cause.** Home replaced a block's reservation by the smaller growth under the savepoint, `ROLLBACK TO` sends no check, and any positive reservation passed the commit.

**Fix.** A block's largest measured growth stays reserved. If a rollback follows its last reservation, it commits with `SizeLimitRestored` (cluster version 6), and the ceiling applies to its growth beyond the reservation.

**Failed attempt.** A reservation that never shrinks missed growth that home had never reserved or had lost in a crash, and [kept estimates](estimated-reservations-refuse-rewrites.md).

**Cost.** Measured space that a block frees of its own writes counts toward the ceiling until the block ends. If other blocks have filled the ceiling, a block with restored growth gets `40001` or `54000` at `COMMIT`.

**Tests.** `TestRollbackToSavepointKeepsTheStorageReservation`, `TestGrowthBeyondTheReservationStaysWithinTheStorageCeiling`, and in test/bugs/containment: rollback_to_savepoint_exceeds_storage_ceiling, smaller_reservation_after_crash_exceeds_storage_ceiling and small_blocks_with_savepoints_exceed_storage_ceiling.
