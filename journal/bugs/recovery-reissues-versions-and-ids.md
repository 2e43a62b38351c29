# `range recover` issued versions and IDs twice

**Found by** independent testers (models) of the operator's tools, of replication and of the backup.

**How it showed.** After a recovery from a survivor that lacked commits:

- Splits got range IDs in use, which crashed nodes, and a new node got the ID of a running one, which then set its only replica aside.
- `backup restore` mixed the lost commits with later ones.
- Query nodes that had seen a lost commit got `57P03` on every write, or `40001` on every statement.

**Cause.** The recovery raised the descriptor's generation and the replica IDs, but versions and the system database's ID sequences
continued from the survivor's values. Query nodes, other ranges and the backup store had seen higher ones.

**Fix.** The recovery applies one more command in its durable batch (`concurrency/forced_recovery.go`). It records a version 2^34 above
the version clock, gives every database of the range that schema version and a gap in its backup, and advances both ID sequences
by 1,000,000, creating them if the survivor lacks them. For a range that is not its database's home, the node first asks home for the gap.

The version must exceed whatever the lost replicas issued. Gossip now carries the version clock, so any other live storage node
supplies that bound. Where none is left, the survivor uses the wall time at which the clock was zero, which it stores in its node record.
What remains needs all of these at once: no other live storage node, and either a wall clock that is hours behind or [another
recovery](second-recovery-has-lower-versions.md) that neither the survivor nor a backup store has recorded.

**Rejected.** One gap of months, without the wall clock: the 24-bit epochs allow only a few hundred such jumps, and one incident
recovers hundreds of ranges. Lowering the caches instead of raising the version: the store's extents and the other ranges of a split
database would still hold the higher versions.

**The jump needed two more changes.** It would have expired every node's history at once, see
[history-expires-by-a-jumping-clock.md](history-expires-by-a-jumping-clock.md). And the backup read one epoch per upload, so a
neighbor with pending changes would have stepped through every skipped one; it now skips the epochs that its range has not written.

**A tester of this fix found three more faults.** A range remembered only 8 written epochs, so nine recoveries in a row expired the snapshots of
healthy ranges; an epoch is now forgotten only once it has expired. A split database's next table got the index ID of a lost one, and
returned its rows from another range; the recovery now advances that counter by 2^20, through a function that the command supplies, because
storage knows no SQL. Those rows stay on disk until the database is deleted. And a survivor that waited for its peers, because its directory was
a copy, was recovered and then never led; that is now refused with the next step.

**Cost.** One base image per database of a recovered range, and a gap in its history since its last upload. The node protocol changes.

**Tests.** In test/bugs: operations/recover_reuses_range_ids, replication/recover_reuses_node_id, operations/fleet_restore_after_recover,
backup/range_recover_mixes_histories, operations/recover_leaves_schema_cache_ahead, operations/recover_leaves_version_ahead and
replication/writes_fail_after_range_recovery, and the three cases replication/recovery_*. `TestChainContinuesAcrossAJumpOfTheVersionClock`, `TestMarkedGapStartsANewChain`.
