# A damaged data directory started, voted or was wiped

**Found by** two independent testers (models) of replication.

| Damage | What happened | Cause |
| --- | --- | --- |
| The oldest log segment is missing | The node voted without 100 acknowledged rows, and they were lost | Recovery took the first file as the log's start |
| The last sector of the log reads as zeros after a power failure | 12 acknowledged rows were lost | The checkpoint was never synced, so synced frames counted as a torn write |
| Pebble's empty manifest marker is missing | Pebble created a new engine and deleted all 28 tables | Nothing said that an engine must exist |
| One bit of the manifest is flipped | Pebble opened an older state and deleted 9 of 13 tables; the node then panicked | Pebble ends its replay at the first invalid record |

**Fix.**
- The first frame of each segment and each compaction's frame record the oldest segment. A log of format 1 or 2 has no such record, but it
  either starts at frame 1 or has been compacted, which keeps five segments.
- Each checkpoint is synced. One is durable before a log's first frame, so a missing one makes the log count as [a copy](old-disk-votes.md).
- Before `pebble.Open`, the engine must exist if a table or a Raft log does, and no intact manifest record may follow an invalid one.
- A manifest that has lost its last records looks torn. The Raft log decides: it must continue every replica of the engine, and the engine
  must hold or have removed every replica of the log. Pebble's deletions wait for that check.
- The data directory is synced after `store/` is created or renamed. No loss was seen there, because ext4's journal orders both.

Opening Pebble read-only first was rejected, because the log would have to be replayed twice.

**What remains.** A frame that is younger than the checkpoint, about 100 ms, and that is damaged after its sync has the same bytes as one that a power
failure tore. Refusing it would keep every node with a torn write out of its majority. A reachable peer's log report covers it.

**Cost.** Up to ten more syncs per second on a node that writes, outside the commit path.

**Tests.** `TestMissingOldestSegmentIsReported`, `TestCheckpointSurvivesAPowerFailure`, `TestMissingManifestMarkerIsRefused`,
`TestDamageBeforeTheLastManifestRecordIsRefused`, `TestEngineWithoutItsReplicaRefusesToStart`, `TestLogWithoutAnEngineIsRefused`;
test/bugs/replication/{missing_oldest_log_segment,damaged_manifest}, test/bugs/replication/{missing_manifest_marker,damaged_last_frame}.
The sync of the data directory has no test.
