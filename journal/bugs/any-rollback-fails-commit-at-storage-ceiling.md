# Any rollback to a savepoint could fail a `COMMIT` at the storage ceiling

**Found by** an independent tester (a model). The [fix for restored growth](savepoint-shrinks-storage-reservation.md) had caused it.

**How it showed.** Beside blocks that filled the ceiling, a block got `40001` at `COMMIT` after a `ROLLBACK TO` that undid no write, or after a `SELECT ... FOR UPDATE` whose filter rejected a row.

**Cause.** Every rollback, also an internal one, selected `SizeLimitRestored`. The ceiling then applied to the block's last step of 1/32, which has no reservation.

**Fix.** Only a rollback of writes that the last reservation covers selects that limit (`growth.reservedPosition`).

**Cost.** None.

**Tests.** `TestRollbackOfLaterWritesKeepsTheCommitExemptFromTheStorageCeiling`, and in test/bugs/containment: empty_rollback_fails_commit_at_storage_ceiling and rejected_row_lock_fails_commit_at_storage_ceiling.
