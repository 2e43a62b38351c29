# A deposed leader answered a block's update by key

**Found by** a model that read the code, and confirmed with real processes and a partition.

**How it showed.** The leader was cut off from its followers, but not from a block's query node. Another client inserted a row through the next leader. The block's `UPDATE` of that key reported `UPDATE 0`, and its `COMMIT` succeeded.

That leader also reported `UPDATE 1` for a deleted row and, as an independent tester (a model) showed, a constraint error for a replaced value.

**Cause.** A blind update skipped the confirmation of leadership, because the next leader refuses the lock token of its commit. But the client sees the outcome
before the commit, and a block can have nothing to commit.

The simulation showed three more such answers. The leader accepted a block's duplicate key and its reference to a deleted parent.
An autocommit `SKIP LOCKED` read missed a row, because no validation covers the rows that it has not returned.

**Fix.** A request of a block skips the confirmation only after another request of the same statement has had it. So does a `SKIP LOCKED` read.

**Failed attempt.** The first fix confirmed only the reply for an absent row.

**Cost.** Each blind update and insert of a block, and each autocommit `SKIP LOCKED` statement, needs one confirmation while it holds its row locks. That is a parallel request to a
voter, or else a round trip from the leader.

**Tests.** The `TestDeposedLeader` tests of the simulation, test/bugs/history/deposed_leader_counts_deleted_row and deposed_leader_fails_check_on_stale_row.
