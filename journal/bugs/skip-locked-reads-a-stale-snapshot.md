# `SKIP LOCKED` missed a job that was acknowledged before its statement

**Found by** an independent tester (a model) of histories, on real processes with a partition and with a paused node.

**How it showed.** An autocommit statement locked a row, and then dequeued with `SKIP LOCKED`. It found no job, although the insert of an unlocked one had been acknowledged before it began.

**Cause.** Two shortcuts take a snapshot that can precede the statement, and rely on validation to order it later. But no validation covers the rows that `SKIP LOCKED` or its scan for candidates has not returned.

- The first row lock skips the confirmation of leadership, so a [deposed leader](blind-update-at-a-deposed-leader.md) supplied the snapshot.
- A statement joined a hot row's batch after that had taken its snapshot.

**Fix.** Before the first read without validation, the transaction refreshes such a snapshot, and the batch does so for a late statement.

**Rejected.** Running the late statements alone, which would take most dequeues of a contended row out of their batches.

**Cost.** One more round trip for an autocommit statement, or a batch, that starts with a row lock and then uses `SKIP LOCKED`. It was not measured.

**Tests.** `TestDeposedLeaderHidesNoCandidateAfterARowLock`, `TestLateMemberSkipsNoAcknowledgedRow`, test/bugs/history/skip_locked_keeps_snapshot_of_deposed_leader and hot_row_batch_skips_acknowledged_job.
