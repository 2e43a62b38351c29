# A returning peer discards a recovery that no witness saw

**Found by** an independent tester (a model) of the fixes of replication.

**How it showed.** A cluster without a backup store was recovered from one volume snapshot, and acknowledged a commit. A lost peer started, and the survivor
set its directory aside, with the only replica of each recovered range.

**Cause.** A recovery starts an epoch only if a witness has shown the disk to be old, and only an epoch makes a node ignore what a peer remembers.

**Open.** No fix has been tried. An epoch at every recovery with `--accept-old-disk` would also suspend the healthy replicas of a current copy. The alternative is to mark
each recovered replica, and to start the epoch when a peer first contradicts the disk.

**Test,** expected to fail: test/bugs/replication/returning_peer_discards_recovered_disk.
