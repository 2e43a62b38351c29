# A deletion was acknowledged without saved disk versions

**Found by** an independent tester (a model).

**How it showed.** The store left the uploads of disk versions unanswered, and `DELETE` got 204. All nodes restarted on copies from before it, and served the database.

**Cause.** The deletion [waited 1 s](pre-upgrade-copies-revive-database.md#copies-that-lack-only-the-last-second) for the versions, and ignored a failure. Three siblings were found by reading. The wait was skipped if the
uploader had already finished the deletion. A leader whose followers were down saved alone. A follower that lacked the deletion, or had no verified version, counted as saved.

**Fix.** A majority of the home range must save versions that contain the leader's log, within 10 s, or the request gets 503. The uploader ends a deletion only after the same step, so a repeated `DELETE` or
a `GET` cannot confirm it earlier. The messages are unchanged. Until all nodes are upgraded, a node of 063643c6 keeps its weaker rule.

**Rejected.** Waiting for all live voters. One node that is cut off from the store would block the deletions of all its ranges.

**Cost.** Deletions get 503 while no majority of the range can write to the store. Each deletion in the background waits for one more GET and PUT, which concurrent ones share. That was not measured.

**Tests.** `TestDeletionIsAcknowledgedOnlyWithSavedDiskVersions`, `TestRunOnMajorityCountsOnlyVotersThatSucceed`, test/bugs/replication/slow_version_upload_revives_database.

## A regression

Another tester emptied the objects below `disks/` in S3. Their load failed with status 416, no node saved a version any more, and so no deletion was confirmed. An empty version now counts as missing.
The tests are `TestEmptyDiskVersionCountsAsMissing` and test/bugs/backup/empty_disk_version_blocks_deletions.

## Beside a leader of 063643c6

Such a leader reports an error unless every voter that it considers live has saved within 1 s, so beside a restarting node about 22% of deletions got 503. Ignoring that error would bring the bug back.
The query node repeats the call for up to 10 s instead, which succeeds once the leader considers the node down. The test is test/bugs/operations/rollback_fails_deletion_with_one_node_down.
