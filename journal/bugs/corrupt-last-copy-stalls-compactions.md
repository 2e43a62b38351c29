# A corrupt last copy stalled its node's compactions

**Found by** an independent tester (a model) of repairs. With one storage node and one flipped bit, a neighbor's updates of 1 MB took 1.1 s each,
and an engine with 2 MB of rows grew to 238 MB in a minute. A read of the corrupt row got 57P03 after 10 s, with a message about a missing majority.

**Cause.** Pebble keeps selecting the compaction from level 0 that needs the block. No peer can supply the keys, so the block is not patched.

**Tried.** The node read the damaged span itself, which succeeds under a range deletion, so that deleting the database would allow the patch. The neighbor was still delayed 40 s after the deletion, so this was dropped.
The reclamation of a deleted database reads its rows to measure them, so it writes no range deletion over the block.
Patching the block needs a durable record that fails the reads of its keys, which every reader of the engine must check.
Pebble avoids the tables of a failed compaction for five minutes, but not those of level 0, so splitting flushes around the table would not suffice.

**Fix.** Pebble does avoid the inputs of a *running* compaction. Once a table has had no source for 3 s, or at once if a damaged range has no other replica, a compaction from level 0 that reads its corruption waits in Pebble's callback, until the table is patched or the engine closes,
and another takes its slot. Pebble then compacts other keys as usual, and merges the newer tables of the same keys within level 0. The callback does not say who reads, so it looks at its stack; the tests fail if Pebble renames that function.
No stored byte changes, so the block still fails its checksum.

**Cost.** The waiting compaction keeps the node's tables of that moment on the disk. Meanwhile an idle node reclaims no space, and a received snapshot does not split the tables around it.

**Tests.** `TestUnrepairableTableStopsNoOtherCompaction`, `TestPatchResumesTheSuspendedCompaction`, `TestCorruptOnlyCopySuspendsCompactionWithoutAwaitingPeers` and test/bugs/operations/corrupt_last_copy_stalls_neighbors.

## The wait for peers that do not exist

CI found that the case failed intermittently. The first fix waited 3 s also on a single node. If a compaction was the first reader of the block, up to five successive updates took 0.6 to 1.2 s.
Without that wait, the same load on busy cores delayed at most two, because the compaction that finds the block still fails and pauses the others for 1 s.

## Open

The waiting compaction of a small node covers all keys, so new data stays in level 0, whose merges rewrite more and more. In 72 s of the case's load, the median stayed at 50 to 62 ms, against 50 to 74 ms without corruption.
But single updates took up to 1.3 s, and 585 updates ran, against 1,001. Level 0 reached 0.8 GB and 30 sublevels. Pebble chooses a compaction's inputs, so only the patch with a durable record can end that.
The expected failure is test/bugs/operations/corrupt_last_copy_delays_sustained_writes.

A range whose other replicas cannot supply the block still waits the 3 s.

A read of the corrupt row still gets 57P03 after 10 s, with the message about a majority.
