# A Raft snapshot fills the disk

**Found by** an independent tester (a model).

**How it shows.** A follower that returns with 420 MiB free of 1 GiB accepts a snapshot that is larger, exits with a full disk, and cannot start again. A node with ample free space accepts a
replica of 20 MB, whose history fills its disk. It exits, and cannot start again.

**Cause,** as read in the code. The receiver (`internal/storage/replica/snapshot_receiver.go`) checks no free space, and treats `ENOSPC` as a failure of the disk. Only a new replica passes
`handleOffer`, whose size omits the history. The partial tables stay for 2 minutes after each start.

**Open.** No fix has been tried.

**Tests.** The expected failures test/bugs/operations/follower_snapshot_fills_disk and test/bugs/operations/snapshot_with_history_fills_disk.
