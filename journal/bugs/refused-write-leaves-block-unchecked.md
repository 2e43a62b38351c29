# A refused write left its block unchecked after `ROLLBACK TO`

**Found by** an independent tester (a model).

**How it showed.** At the storage ceiling, a `SELECT` or a `DELETE` got `53400` after the rollback of a refused `INSERT`. Small blocks with such a rollback also committed 22.5 MB under a ceiling of 17.2 MB.

**Cause.** The undone writes still counted as unchecked. The next statement asked home again for growth that was already accepted, and a direct `COMMIT` had `SizeLimitCeiling`, which exempts 64 KiB.

**Fix.** A rollback that undoes all unchecked writes marks the block as checked, and removes them from the bound on its growth (`growth.uncheckedPosition`).

**Cost.** None.

**Tests.** `TestRollbackOfARefusedWriteAllowsReadsAndDeletes`, and in test/bugs/containment: read_after_refused_write_gets_53400 and small_blocks_with_failed_statement_exceed_storage_ceiling.
