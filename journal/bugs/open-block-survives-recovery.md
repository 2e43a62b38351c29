# Open blocks committed on reads that a recovery had discarded

**Found by** an independent tester (a model) of forced recoveries.

**How it showed.** Blocks that were open during `range recover` saw a total of 200 where every state had 100, and committed. An `UPDATE` left a stale entry in a unique index. One range sufficed.

**Cause.** The recovery only raised the schema version, which a block can adopt. Validation looks for versions above the snapshot, and a discarded commit leaves none. The recovery of another range than home raised nothing.

**Fix.** The header holds the version of the last recovery, and home refuses each request with a lower snapshot. The recovery of another range sets that version with its request for a base image, before it serves.

**Rejected.** Raising the range's history threshold. Validation of a single key does not consult it, and another range than home knows no version of the database.

**Cost.** The header of a recovered database has one more number in storage format 3 and protocol 3. Its open `READ ONLY` blocks get `40001` even if nothing was lost, and a base image in progress fails and starts again.
`--accept-old-disk` has the same effects.

**Limits,** by reading, if only another range than home is recovered. A statement that has already passed home can finish its reads there, but cannot commit a write. A block that has only written does not check a
locked foreign key again. If home was unavailable, blocks continue until the pending request reaches it.

**Tests.** `TestMarkedGapEndsOnlyEarlierSnapshots`. In test/bugs/replication: open_block_survives_recovery, open_block_corrupts_recovered_database and open_block_survives_recovery_of_part.
