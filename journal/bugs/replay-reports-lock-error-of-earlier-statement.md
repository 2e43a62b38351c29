# A replay reported the lock error of an earlier statement

**Found by** an independent tester (a model) of clients' histories, with random transactions.

**How it showed.** A statement without `NOWAIT` got `55P03` for a row lock. `ROLLBACK TO` then succeeded, and `COMMIT` gave `40001`.

**Cause.** Its block was being replayed, and an earlier `NOWAIT` or `lock_timeout` failed in the replay, which ends the block.

**Fix.** The statement reports the conflict that caused the replay, as after any other divergence.

**Tests.** `TestReplayThatCannotLockReportsTheConflict`.
