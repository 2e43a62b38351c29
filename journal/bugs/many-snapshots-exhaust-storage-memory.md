# Many snapshots exhaust a storage node's memory

**Found by** an independent tester (a model).

**How it shows.** A database with thousands of snapshots takes each storage node that leads it far beyond `--memory`.

**Cause,** as read in the code. `checkpointPage.selectExtents` in `internal/storage/concurrency/manifest_checkpoint.go` appends the whole chain of each snapshot, back to its base image, and
removes the duplicates only at the end. N snapshots of one chain need N * N / 2 extents in memory.

**Fix.** It takes the snapshots from the newest to the oldest, and skips those whose chain is part of the last one that it has read.

**Tests.** `TestCheckpointReadsTheChainOfManySnapshotsOnce`, test/bugs/backup/many_snapshots_exhaust_storage_memory.
