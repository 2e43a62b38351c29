# A corrupt last copy stalls its node's compactions

**Found by** an independent tester (a model) of repairs. Open. With one storage node and one flipped bit, a neighbor's updates of 1 MB took 1.1 s each,
and an engine with 2 MB of rows grew to 238 MB in a minute. A read of the corrupt row got 57P03 after 10 s, with a message about a missing majority.

**Cause.** Pebble keeps selecting the compaction from level 0 that needs the block. No peer can supply the keys, so the block is not patched.

**Tried.** The node read the damaged span itself, which succeeds under a range deletion, so that deleting the database would allow the patch. The neighbor was still delayed 40 s after the deletion, so this was dropped.
The reclamation of a deleted database reads its rows to measure them, so it writes no range deletion over the block.
A fix must patch the block, and keep a durable record that fails the reads of its keys. That is a new format, and every reader of the engine must check it.
Pebble avoids the tables of a failed compaction for five minutes, but not those of level 0, so splitting flushes around the table would not suffice.

**Tests.** test/bugs/operations/corrupt_last_copy_stalls_neighbors.
