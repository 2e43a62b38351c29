# A corrupt large row stalls its node

**Found by** an independent tester (a model).

**How it showed.** One flipped bit in a row of 4 MB on the leader blocks its database's reads for minutes, and stalls the other databases of that node. One flipped bit in a row of 4 MB stops
a follower's node when its replica is moved away, as by the drain that the manual recommends.

**Cause.** On a checksum mismatch, Pebble's `bitflip.CheckSliceForBitFlip` computes the checksum of the whole block up to 327,680 times, only for its error message. A
large value is one block, so each read took about 20 s per MB. That blocked a connection's goroutine, or the Raft loop during the removal of a replica.

**Fix.** The file that Pebble reads verifies each block first, and returns the corruption error itself. That covers the engine, the scrubber, exports and checkpoints.

**Cost.** The CRC of a block that misses the cache is computed twice. The code depends on Pebble reading one block per call.

**Tests.** `TestCorruptBlockIsRejectedBeforePebbleSearchesIt`. In test/bugs: operations/corrupt_large_row_blocks_reads and operations/corrupt_large_row_stops_draining_node.
