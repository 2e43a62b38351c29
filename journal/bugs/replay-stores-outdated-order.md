# A replay repeated `statement_timestamp()` and the values after `setval`

**Found by** an independent tester (a model) of transactions. Release 808e25a9 has it too.

**How it showed.** Two blocks updated two accounts in opposite orders, appended an event after each update, and deadlocked. Both committed, and the last event of an account
was not that of its last update. The events were ordered by `statement_timestamp()`, or by a sequence on which the block had called `setval`.

**Cause.** The [replay](../single-replay.md) repeated both kinds of values, although it had waited for a commit with later ones.

**Fix.** Once a retry or replay has read, locked or written anything, each later message gets a new `statement_timestamp()`, which the statements of one query still share.
A replay repeats the values of a sequence that the block has set only if it has observed no commit yet, or the sequence has issued no other value since the block's last `setval`.
Otherwise it fails. It cannot take new values, because it does not repeat `setval`.

**Cost.** Such a block now gets `40P01` or `40001`, and so does one whose client has seen a `statement_timestamp()` that the replay renews.

**The retry of a single query** had the same fault. It now repeats the values of a sequence that it has set under the same condition. Otherwise it takes new values after its last `setval`,
as if the other sessions' calls had come first. A value between a read and a `setval` cannot be renewed, so that query gets `40001`.

This was first rejected, because a leader change between the two executions also skips values, and a query that resets a busy sequence to number rows from 1 then starts above their count.
But such a leader change leaves a gap of up to 1,024 values without any retry too. A gap is documented behavior, and a wrong order is not.

**Tests.** `TestReplayRenewsStatementTimestamps`, `TestReplayFailsAfterAValueOfASetSequenceBecomesOutdated`, `TestRetryRenewsOutdatedValuesWithoutRepeatingSetval`,
`TestRetryFailsIfAValueBeforeItsSetvalIsOutdated`, test/bugs/history/replay_stores_outdated_order and retry_after_setval_stores_outdated_order.
