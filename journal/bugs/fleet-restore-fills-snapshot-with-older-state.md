# A fleet restore gave a snapshot an older state

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A store lacked an interval with two snapshots. `backup restore` exited with 0, listed the second as lost, and imported the first with an older state.

**Cause.** Only the last snapshot before the next stored extent was compared with that extent. For the others, a chain that ended early looked complete.

**Fix.** A snapshot's creation is itself a change after its state. The snapshot is lost unless an extent reaches its version or directly follows its chain.

**Cost.** None.

**Tests.** `TestRecoveryListsEverySnapshotOfAMissingInterval`, test/bugs/backup/fleet_restore_fills_snapshot_with_older_state.
