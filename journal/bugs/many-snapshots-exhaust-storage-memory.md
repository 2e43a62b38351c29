# Many snapshots exhaust a storage node's memory

**Found by** an independent tester (a model).

**How it shows.** A database with thousands of snapshots takes each storage node that leads it far beyond `--memory`.

**Cause,** as read in the code. `checkpointPage.selectExtents` in `internal/storage/concurrency/manifest_checkpoint.go` appends the whole chain of each snapshot, back to its base image, and
removes the duplicates only at the end. N snapshots of one chain need N * N / 2 extents in memory.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/many_snapshots_exhaust_storage_memory.
