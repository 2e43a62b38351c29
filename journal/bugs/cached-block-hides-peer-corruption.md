# A cached block hides a peer's corruption

**Found by** an independent tester (a model).

**How it shows.** A row that is intact on one node becomes unreadable for good, because a peer's block cache hides its own corruption when it confirms its replica.

**Cause,** as read in the code. The verification that precedes a confirmation reads through the block cache (`internal/storage/replica/repair_source.go`), and a quarantined replica supplies
no keys, even intact ones (`isRepairSource`).

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/cached_block_hides_peer_corruption.
