# A snapshot outlasted the log, and was repeated forever

**Found by** an independent tester (a model) of replication. With one row overwritten at 8 MB/s, a new replica installed one snapshot after another.

**Cause.** A snapshot holds 10 minutes of history, and the log kept 160 to 256 MiB whatever was in progress. Placement also gave a learner only 5 minutes.

**Fix.** A compaction keeps the segments that a live follower needs after its snapshot, or after its current index while it advances. An addition
may take an hour. Rewriting such entries at each compaction was rejected, because it is quadratic for a busy range and runs in the loop.

**Cost and limit.** The log can grow to 8 GiB or half of the free space, and a start then reads all of it. A node that writes more than that during one snapshot
of a range that is being written still repeats the snapshot. No retention helps a range that is written faster than a snapshot is sent.

**Tests.** `TestLogIsRetainedDuringASnapshot`, test/bugs/replication/snapshot_never_catches_up. The helper `truncateLogs` now waits until a failed node
is no longer live, because `TestSnapshotAbsorbsAFrozenReplica` would otherwise need no snapshot.
