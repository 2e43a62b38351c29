# A replay repeated outdated sequence values and clock readings

**Found by** an independent tester (a model) of the core.

**How it showed.** Two opposite transfers deadlocked and both committed. One ledger entry had a serial ID below the entry that it had read, so a balance was wrong.

**Cause.** A replay reads newer commits, but repeated the old values. It compared only the output and the keys of the written rows.

**Final fix.** [A single replay](../single-replay.md), without pinning. The rest of this file describes the mechanism that it replaced.

**First fix.** A replay reads the clock again, and takes new values from a sequence that has issued others since. From the first new value on, it compares only the number of inserted rows, and not their keys.
If it diverges, it pins the sequence or the clock that it renewed last, and starts again with its locks. After six divergences it pins all of them.
A statement that repeats an outdated value must insert the same rows, and must have read the same rows of the table that it writes next.
A sequence that the block has set keeps its values, and so does an allocation before the block's first read or lock.

Comparing the contents of all written rows was rejected, because no block that increments a counter could be replayed.

**Cost.** A block whose client has seen an ID, and whose row with that ID depends on changed data, gets the `40P01` or `40001` that caused the replay.
A replay takes up to seven passes, skips the values of the discarded ones, and sends one more request for each allocation. A block hashes the rows that it reads, and those that it inserts after a value.

**Tests.** `TestReplayRenewsValuesThatTheClientHasNotSeen`, `TestReplayStoresNoOutdatedValueWithNewerData`, `TestReplayComparesOnlyRowsThatDependOnAnOutdatedValue`,
and test/bugs/history/replay_inserts_below_row_that_it_read.

## Regressions

An independent tester (a model) of this fix found these. The cases are in test/bugs/history.

| Case | Cause | Fix | Go test |
| --- | --- | --- | --- |
| replay_renews_id_shown_by_failed_statement | The digest of a failed step had only the code, message and detail, so an ID in a notice or hint counted as unseen. | It covers the notices and every field but the position. | `TestReplayKeepsIDShownByAFailedStatement` |
| replay_of_sequence_calls_is_quadratic | Each repeated allocation searched all recorded values for a `setval`. | The replay lists those sequences once. Its additional requests remain: 40,000 calls took 8.5 s, and their replay 23.6 s. | `TestCanRepeatValuesTakesConstantTime` |
| replay_fails_after_scan_of_unchanged_table | The digest of a scan depended on its division into replies. | It hashes the projections as one stream, and only the final resume key. | `TestReplayKeepsReturnedIDAfterAScanOfAnUnchangedTable` |
| replay_fails_after_insert_where_not_exists, from another tester (a model) | An empty scan of several replies had the hash of an empty stream, and one of one reply had zero. | The digest subtracts that hash. | The case |

## What pinning left open

A pinned value whose row is unchanged is still repeated. If it was taken under a row lock, it can be below that of a transaction which got the lock during the replay and committed first.
test/bugs/history/replay_commits_returned_id_out_of_order shows that.

**Failed attempt.** Requiring all of the block's reads before the value to be unchanged also fails a block that increments a counter and then inserts with `RETURNING id`.
It gave `40P01` in `TestReplayKeepsReturnedIDAfterAChangedCounter`, whose cycle PostgreSQL does not have, and `40001` in `TestReplayRepeatsRandomValuesAndClockReadings`.

### Deadlocks that a replay no longer resolves

These regressions give `40P01`, as PostgreSQL does for the cases. A replay that has another cause can give `40001`. No fix was attempted: each needs to know which value reached
which row or result, and a wrong guess would commit a wrong balance again.

| Case in test/bugs/history | Trigger |
| --- | --- |
| replay_fails_after_skipped_insert | `ON CONFLICT DO NOTHING` leaves a value unused, so a later insert into another table counts as storing it. |
| replay_pins_unseen_audit_sequence, replay_pins_unseen_clock_reading | The replay pins an unseen source that the statement with the seen ID also uses, and does so for all earlier statements. |
| replay_fails_after_limited_index_scan | The insert reads thousands of unchanged rows through an index, under `LIMIT`. The cause was not traced. |
| None | More than five statements need a pin, `currval` follows an audited `UPDATE`, or a statement reads the clock over 1,024 times. |

[A single replay](../single-replay.md) has since replaced the mechanism that `TestReplayComparesOnlyRowsThatDependOnAnOutdatedValue`, `TestReplayKeepsIDShownByAFailedStatement`, `TestReplayKeepsReturnedIDAfterAChangedCounter` and `TestReplayRepeatsRandomValuesAndClockReadings` tested, so those tests no longer exist.
