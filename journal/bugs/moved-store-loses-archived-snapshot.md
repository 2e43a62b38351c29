# `set-store --moved` loses an archived snapshot

**Found by** an independent tester (a model).

**How it shows.** `backup set-store --moved` loses a snapshot that the copy has, if retention has archived its extents since the copy was made.

**Cause,** as read in the code. `Store.relocateChain` and `Config.repairIndex` in `internal/backup/extent_copies.go` only look for a newer copy of a missing extent, and the former only after
a range recovery. `Collector.markNeededExtents` in `collector.go` compares locations, so it takes the original for garbage.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/moved_store_loses_archived_snapshot.
