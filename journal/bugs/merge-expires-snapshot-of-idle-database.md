# A merge expires the snapshot of an idle database

**Found by** an independent tester (a model).

**How it shows.** A READ ONLY block that is seconds old gets `40001` when its idle range merges with a neighbor. No row has changed, and no node fails.

**Cause,** as read in the code. A snapshot is its range's highest applied version, which is old if the range is idle. `Server.MergeStates` in `internal/storage/concurrency/server.go` adds
the neighbor's watermarks. If the neighbor was written after that version, in an epoch that has expired, `Watermarks.AppendEpochsAfter` lists that epoch. `loadView` raises `deletedAt` to the
merged version, so every scan consults it, and `Reader.Close` returns `StatusTooOld`.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/transactions/merge_expires_snapshot_of_idle_database.
