# A returning peer ignored a recovered disk

**Found by** an independent tester (a model) of the fixes of replication.

**How it showed.** After `range recover` from an old disk, a lost peer started and an empty node joined. Every range kept one replica.

**Cause.** The peer remembered a start of the survivor that the old disk lacked, and accepted only a higher count of starts. It dropped all of the
survivor's messages, but accepted its offers of replicas.

**Fix.** A batch says whether its sender has a recovery epoch. The first start with one replaces the remembered start.

**Cost.** One more flag in each batch.

**Test.** test/bugs/replication/returning_peer_blocks_repair_of_recovered_ranges.
