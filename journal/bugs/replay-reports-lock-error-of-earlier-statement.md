# A replay reported the lock error of an earlier statement

**Found by** an independent tester (a model) of clients' histories, with random transactions.

**How it showed.** A statement without `NOWAIT` got `55P03` for a row lock. `ROLLBACK TO` then succeeded, and `COMMIT` gave `40001`.

**Cause.** Its block was being replayed, and an earlier `NOWAIT` or `lock_timeout` failed in the replay, which ends the block.

**Fix.** The statement reports the conflict that caused the replay, as after any other divergence.

**Open** (test/bugs/clients/timeout_in_replay_ends_block, expected to fail). A cancellation or `statement_timeout` during a replay gives `57014`, as it must, and also ends the block. `ROLLBACK TO` succeeds, but its next statement and its `COMMIT` give `40001`. Resuming the replay later was not tried.

**Tests.** `TestReplayThatCannotLockReportsTheConflict`.
