# A cached block hides a peer's corruption

**Found by** an independent tester (a model).

**How it showed.** A row that is intact on one node becomes unreadable for good, because a peer's block cache hides its own corruption when it confirms its replica.

**Cause.** The verification that precedes a confirmation read through the block cache, and a quarantined replica [supplied no keys](quarantined-replica-cannot-repair.md).

**Fix.** `Engine.VerifySpan` reads the range's blocks from the disk, as the scrubber does. That includes filters and overwritten versions.

**Cost.** A confirmation reads the index and the filter of each table that overlaps the range.

**Tests.** `TestCachedBlockIsNotConfirmed`, `TestVerificationReadsOnlyTheBlocksOfItsSpan`, test/bugs/operations/cached_block_hides_peer_corruption.
