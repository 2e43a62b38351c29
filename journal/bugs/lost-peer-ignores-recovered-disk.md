# A returning peer ignored a recovered disk

**Found by** an independent tester (a model) of the fixes of replication.

**How it showed.** After `range recover` from an old disk, a lost peer started and an empty node joined. Every range kept one replica.

**Cause.** The peer remembered a start of the survivor that the old disk lacked, and accepted only a higher count of starts. It dropped all of the
survivor's messages, but accepted its offers of replicas.

**Fix.** Starts are ordered by their [recovery epoch](peer-discards-unwitnessed-recovery.md), and then by their count.

The first fix was a flag in each batch for a disk with any epoch. A review found that it covered only the first recovery that a running peer saw, and did not reset that peer's outage count.

**Cost.** Up to 16 more bytes in each batch from or to a node that has had a recovery.

**Tests.** `TestLostPeerExposesAnOldDiskAfterItsRecovery`, test/bugs/replication/returning_peer_blocks_repair_of_recovered_ranges.
