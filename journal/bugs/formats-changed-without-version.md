# Formats changed without a cluster version

**Found by** an independent tester (a model).

**How it showed.** Beside 1d06a9a9, nodes exited on a snapshot or ignored one, logins failed after `CREATE ROLE`, a `ctid` view or an autoscaling budget, a forced policy was ignored, and reads of a split database got `57P03`. `TestRollingUpgradeRollbackAndFinalization` failed in 8 of 9 runs on a busy machine.

**Cause.** The handshake accepted 1d06a9a9, but later commits changed snapshots, catalog records, database headers and reads without testing the active version. The upgrade test used none of these, or met them only by chance.

**Fix.** 1d06a9a9 was never released, so no code was written for it. A node refuses every peer that does not support version 5, and logs that once. It does not raise its announced minimum, because that would make the old nodes exit as soon as one new node started. With one storage and one query node replaced in a cluster of 1d06a9a9, the old nodes kept serving and the new ones logged the refusal. The previous binary of the tests is 063643c6.

**Test.** `TestNodeBelowMinPeerVersionIsRefusedAndKeepsRunning` in internal/rpc. `TestMixedBinariesShareDataAndSnapshots` in test/verify covers, against 063643c6, what these cases showed: snapshot_stops_node_of_previous_binary, upgraded_node_ignores_snapshot_of_previous_binary, previous_query_node_ignores_forced_row_security, role_before_finalization_breaks_rollback, ctid_view_before_finalization_breaks_rollback, autoscaling_before_finalization_breaks_rollback and index_read_of_split_database_fails_in_rollback.

It failed on two deliberate changes without a version: a leading field in the snapshot offer, and another format byte in catalog records. It passed on a third, a flag before the offer's resume point, which only loses that point. So it does not cover resumed snapshots.
