# A Raft snapshot deletes the only copy of a right side

**Found by** an independent tester (a model) of the recovery's fixes. The bug is open.

**How it showed.** A node was down while a range split, and stayed a voter of every part. The other two voters of a right side were lost. The node returned and installed a snapshot of the left side.
`range recover` of the right side got 409, because no replica had its keys.

**Cause.** `planInstallation` extends `clearedSpan` to the end of the old replica, and does not check whether the keys after the snapshot's span have another copy.

**Attempt, undone.** The node refused the snapshot while `isNeededForRecovery` held for those keys. That failed in two ways.

- It broke ordinary failover. One of three voters missed a split, a second went down, and the first returned. The right side's snapshot overlapped the old replica, and the left side's waited for the right side's
  majority, so writes stopped. The simulation showed this once its `lacksMajority` counted only voters with a newer replica, as a node's does. Without the attempt, both sides served.
- The case kept the copy, but `range recover` still got 409: `chooseSurvivor` refuses a voter of a range that has a majority. That refusal is needed, because `recoverReplica` would drop the voter's log and
  write a tombstone for a replica that the left side still counts on.

**Fix.** The snapshot is installed at once, and the replaced keys stay in a checkpoint that [the recovery plan](../recovery-plan.md) can use.

**Test.** test/bugs/replication/snapshot_removes_only_copy_of_right_side.
