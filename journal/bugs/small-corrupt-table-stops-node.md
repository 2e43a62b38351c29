# A small corrupt table stops its node

**Found by** an independent tester (a model).

**How it shows.** One flipped bit in a row of a small table file stops the node, again after each start, although two peers have the row.

**Cause,** as read in the code. `findDamagedBlocks` in `internal/storage/engine/damage.go` needs an uncompressed placeholder block of exactly the corrupt block's length, and that holds the
block's first key. Otherwise `replaceTable` in `internal/storage/engine/patch.go` needs a placeholder table of exactly the file's size, and returns `ErrCorrupt` ("no placeholder has its
size") if `makePlaceholder` finds none. That is so for a compressed key that is longer than the file, and for some sizes with any key (1004, 1006 to 1008, 1135 to 1137, 1715, 1716, 17093,
66296 and more for a key of 44 bytes). The scrubber finds the table again 10 s after each start, so the operator must discard the whole data directory.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/small_corrupt_table_stops_node.
