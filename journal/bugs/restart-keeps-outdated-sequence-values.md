# A restart kept outdated sequence values

**Found by** an independent tester (a model) of the core.

**How it showed.** Pipelines locked an account, appended a ledger entry and awaited the result before `Sync`. Entries committed with a serial ID below the one that they had read.

**Cause.** The restart with locks releases the row lock and reads newer commits, but kept its sequence values in order to leave no gap.
A hot-row batch likewise kept the values that it had allocated ahead, across restarts and across the locks of other rows.

**Fix.** Both keep their values only if the sequence has issued no other since. A restart also keeps those that precede its first read or lock. A batch that has discarded values stops allocating ahead.

**Failed attempt.** The first version took a unit's own values beyond its 4,096 recorded changes, and those that a leader change skips, for another session's, which test/bugs/clients/pipeline_restart_skips_sequence_values showed.

**Cost.** One more request for each kept allocation, in a batch only after a read that reached storage. A sequence that others use at the same time, or whose leader changes, skips the discarded values.

**Tests.** `TestRestartWithLocksRenewsOutdatedSequenceValues`, `TestBatchDiscardsSequenceValuesFromBeforeALock`, and test/bugs/history/pipeline_restart_inserts_below_row_that_it_read.

## Regressions

An independent tester (a model) of this fix found both. The cases are in test/bugs/history.

| Case | Cause | Fix | Go test |
| --- | --- | --- | --- |
| restart_skips_values_of_cyclic_sequence | The expected last value ignored the wrap, so a unit's own values counted as another session's. | It follows the cycle. Other sessions' allocations of exactly whole cycles are not detected. | `TestRestartKeepsValuesOfACyclicSequence` |
| restart_repeats_outdated_last_value | A restart took new values, but repeated the `last_value` that it had read. | A new allocation discards the recorded states of its sequence. | `TestRestartReadsLastValueAfterANewAllocation` |
