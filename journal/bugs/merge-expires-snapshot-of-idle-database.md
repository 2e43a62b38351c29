# A merge expires the snapshot of an idle database

**Found by** an independent tester (a model).

**How it shows.** A READ ONLY block that is seconds old gets `40001` when its idle range merges with a neighbor. No row has changed, and no node fails.

**Cause.** A snapshot is its range's highest applied version, which is old if the range is idle. A merge adds the neighbor's watermarks. If the neighbor was written after that version, in an epoch
that has expired, every scan at the snapshot needs that epoch.

**Fix.** The first read of a `READ ONLY` block asks for a recent snapshot. If the range has no write in the current epoch, its leader first replicates an empty command with a new version. Every later write of any
neighbor is then retained for 10 minutes. Older nodes ignore the request's field. Watermarks by span would have needed a new replicated format, and a delay of merges would have taken 10 minutes.

**Cost.** At most one log entry per range and epoch of 134 s, for which that read waits. A database in the read cache sends one such read per query node to home every 10 s.

**Limit.** Other transactions keep the old snapshot. They advance it under their locks, or are executed again if they can be.

**Tests.** `TestSnapshotOfAnIdleRangeOutlastsItsMerge`, and test/bugs/transactions/merge_expires_snapshot_of_idle_database.
