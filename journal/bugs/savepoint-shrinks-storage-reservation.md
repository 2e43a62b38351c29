# A rollback to a savepoint let blocks exceed the storage ceiling

**Found by** two independent testers (models).

**How it showed.** Blocks inserted a row, deleted it under a savepoint and rolled back. With a ceiling of 20 MiB, those of two query nodes committed 38 MB.

**Cause.** Home replaced a block's reservation by the smaller growth under the savepoint, `ROLLBACK TO` sends no check, and any positive reservation passed the commit.

**Fix.** A block's largest measured growth stays reserved. If a rollback undoes writes that its last reservation covers, it commits with `SizeLimitRestored` (cluster version 6), and the ceiling applies to its growth beyond the reservation.

**Failed attempt.** A reservation that never shrinks missed growth that home had never reserved or had lost in a crash, and [kept estimates](estimated-reservations-refuse-rewrites.md).

**Cost.** Measured space that a block frees of its own writes counts toward the ceiling until the block ends. If other blocks have filled the ceiling, a block with restored growth gets `40001` or `54000` at `COMMIT`.

**Tests.** `TestRollbackToSavepointKeepsTheStorageReservation`, `TestGrowthBeyondTheReservationStaysWithinTheStorageCeiling`, and in test/bugs/containment: rollback_to_savepoint_exceeds_storage_ceiling, smaller_reservation_after_crash_exceeds_storage_ceiling and small_blocks_with_savepoints_exceed_storage_ceiling.

## Open

A small block with restored growth can exceed the ceiling by up to 64 KiB if a deferred trigger writes at its `COMMIT` (test/bugs/containment/small_blocks_with_deferred_trigger_exceed_storage_ceiling). 100 such blocks exceeded it by 5 MB, as an independent tester (a model) had shown [for failed statements](refused-write-leaves-block-unchecked.md).
That commit has `SizeLimitCeiling`, which exempts 64 KiB. Two changes were considered and not implemented. `SizeLimitRestored` would exempt the trigger's writes from the limit on write volume.
Without the exemption, any small write of a deferred trigger could fail a `COMMIT` at the ceiling. A fix needs a limit that combines both.
