# A corrupt block of the extent index blocks `range recover`

**Found by** an independent tester (a model).

**How it shows.** With one flipped bit in the only survivor's index of backup extents, the plan is stored and never finishes, although the backup has every database. All of them get `57P03`.

**Cause.** `recordStep` (`internal/storage/forced_recovery.go`) reads that index in the step's span, also if the step does not use the corrupt replica.

**Open.** One attempt ignored the corruption there, which only widens the gap in the history. The steps were then applied, but the plan did not finish within 24 s, and the backup still failed on the same block.
A table is patched only once a peer confirms its keys, and a recovered range has none. The attempt was undone.

**Test.** The expected failure test/bugs/operations/corrupt_extent_index_blocks_recovery.
