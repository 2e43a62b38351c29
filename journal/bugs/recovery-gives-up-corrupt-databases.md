# `range recover` gave up whole databases for one corrupt block

**Found by** an independent tester (a model).

**How it showed.** With one flipped bit and no backup, a database got 404, and so did 18 intact ones between the block's bounds. The command exited with 0 and named none.
With a backup, an undetected bit stopped the uploads after a recovery, and the second recovery discarded every commit since the first.

**Cause.** A copy was no source for the databases that overlap a corrupt block. The report ignored steps without a source. No plan read its sources.

**Fix.** From cluster version 6 on, such a step loads the rows from a checkpoint in which the corrupt blocks are empty. Its databases are treated like split ones: restored, with a copy of
their unsaved rows, or else suspended and named. A plan without a restore reports the keys that have no copy, with the names that the backup or a bound gives, and the command exits with 1.
Each node reads the rows of its sources for up to 2.5 s before the plan is stored.

**Rejected.** Serving the databases between the block's bounds. Nothing shows that the block held none of their updates or deletions.

**Limits.** An emptied block uncovers older values, and an older header would revive a deleted database. So a quarantined replica, or one with a corrupt block of metadata, is still no source for those databases.
Their node keeps `store/corrupt-*`.

**Tests.** `TestForcedRecoverySalvagesTheRowsOutsideACorruptBlock`. In test/bugs/operations: recover_exits_with_0_after_losing_database, recover_gives_up_intact_neighbors,
second_recovery_drops_commits_of_corrupt_copy and recover_drops_unsaved_rows_of_corrupt_copy.
