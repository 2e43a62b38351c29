# A deposed leader answered a block's update by key

**Found by** a model that read the code, and confirmed with real processes and a partition.

**How it showed.** The leader was cut off from its followers, but not from a block's query node. Another client inserted a row through the next leader. The block's `UPDATE` of that key reported `UPDATE 0`, and its `COMMIT` succeeded.

**Cause.** A blind update skips the confirmation of leadership, because the next leader refuses the lock token of its commit. A block whose update has found no row can have nothing to commit.

**Fix.** The leader confirms the reply if the row is absent.

**Cost.** Such an update waits for one confirmation.

## Open

Until it steps down, that leader still reports `UPDATE 1` for a row that its successor has deleted. The update never commits: a later statement or the `COMMIT` gets `40001`.
It can also refuse an update with a constraint error that follows from a replaced value (test/bugs/history/deposed_leader_fails_check_on_stale_row, from an independent tester, a model).
A confirmation of every blind update would add a round trip while a hot row is locked. That was not built.

**Tests.** `TestDeposedLeaderReportsNoAbsentRowToABlindUpdate`, and the expected failure test/bugs/history/deposed_leader_counts_deleted_row.
