# A reader of a running cluster's manifest reported lost history

**Found by** the setup of the real test on ten storage nodes. In two runs, the background verification reported 1 to 7 defects ten times, although nobody had deleted an object.

**Cause.** Each node records its uploads in a manifest log of its own. A reader lists the logs one by one, and follows a merged segment to its replacement, which has later records too.
Its views of two logs can therefore be minutes apart, since the background verification makes 2 requests per second. After a change of a database's leader, it could have the second node's extent
and lack the first node's. The verification confirmed missing objects and segments with a second listing, but not such a chain. It raised `BackupDamaged`, and had a needless base image uploaded.
`backup restore` from a running cluster failed for that database. The store lacked nothing.

The log named no defect, and the stores are gone, so these ten reports are attributed by this reproduction alone.

**What reproduced nothing.** About 100 runs of `backup verify` beside a local setup with 437 leader transfers found no defect, nor did a run afterwards. Those readers were not throttled.
A listing that misses a length marker and its replacement twice would also be a false alarm, but 302 readings of ten busy logs in a local MinIO had none.

**Fix.** `findDatabasesInSlice`, which verification and restores share, lists the manifest again if a latest state has no chain. A predecessor is durable before its successor is exported, so that listing has it.
Only extents up to the first listing's last version are taken. Repeating the whole check would not do, because the second listing has the same skew in its later extents.

The first version did so only if the latest state was the target. An independent tester (a model) showed that `--timestamp` then reported `lost role passwords` for an intact store,
because it takes them from the latest state. The second listing now applies to every target. A scan lists its shards at different times too, so `findDatabasesByScan` does the same.

**Tests.** `TestVerificationReportsNoDefectAfterAConcurrentLeaderChange` and `TestRestoreSucceedsAfterAConcurrentLeaderChange` fail without the fix. `TestVerificationReportsAnExtentThatNoListingHas` shows that a loss is still reported.
`TestTimestampRestoreKeepsRolePasswordsAfterAConcurrentLeaderChange`, `TestScanListsAgainForAMissingPredecessor` and test/bugs/backup/timestamp_restore_drops_passwords_after_leader_change cover `--timestamp`.
