# A corrupt checkpoint stopped the survivor

**Found by** an independent tester (a model).

**How it showed.** A corrupt block in a checkpoint made the only survivor exit during `range recover`, and after each restart. So did a second corrupt block of a
[salvaged replica](recovery-gives-up-corrupt-databases.md), which is read from a checkpoint.

**Cause.** The node opened a checkpoint with Pebble's default listener, which ends the process on corruption. Nothing read a checkpoint's rows before the plan was stored.

**Fix.** The read fails instead, and the node stays in service. Before a plan, the node reads its source checkpoints for up to 2.5 s. It quarantines a corrupt one and refuses the plan, so the next one has another source or restores the backup.

**Cost.** That read blocks the store's loop.

**Limits.** A salvage has no rows beyond a block that was not known to be corrupt. If only a stored plan finds the corruption of another checkpoint, it repeats its step until a later plan replaces it.

**Tests.** `TestCorruptCheckpointIsQuarantinedBeforeAPlan` and `TestForcedRecoverySurvivesAnUnknownCorruptBlock`. In test/bugs: replication/corrupt_checkpoint_stops_survivor and operations/second_corrupt_block_stops_survivor.
