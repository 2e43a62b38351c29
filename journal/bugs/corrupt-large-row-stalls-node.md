# A corrupt large row stalls its node

**Found by** an independent tester (a model).

**How it shows.** One flipped bit in a row of 4 MB on the leader blocks its database's reads for minutes, and stalls the other databases of that node. One flipped bit in a row of 4 MB stops
a follower's node when its replica is moved away, as by the drain that the manual recommends.

**Cause,** as read in the code. On a checksum mismatch, Pebble's `bitflip.CheckSliceForBitFlip` computes the checksum of the whole block up to 327,680 times, only for its error message. A
large value is one block, so each read takes about 20 s per MB, and the engine learns of the corruption only afterwards. A point read runs on its connection's goroutine. `destroyReplica`
reads such a block in the Raft loop, so `checkStall` ends the node after 30 s.

**Open.** No fix has been tried.

**Tests.** The expected failures test/bugs/operations/corrupt_large_row_blocks_reads and test/bugs/operations/corrupt_large_row_stops_draining_node.
