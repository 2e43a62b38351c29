# A restore reported an intact backup as incomplete after an upgrade

**Found by** one failure in 31 runs of test/bugs/operations/discarded_ddl_of_release_loses_rows.

**How it showed.** A cluster whose backup had no manifest was upgraded, acknowledged a snapshot, and was lost at once. `backup restore --database` returned
everything, but exited with 1: the manifest had no checkpoint of the database's keys.

**Cause.** A node that gains a leadership between two rounds writes its checkpoint in the next one, up to 0.5 s later. An upload that a snapshot waits for starts at once.

**Fix.** An upload includes a checkpoint of its database, in the same segment, unless the node has written one of that key. Waiting for the range's checkpoint would delay
uploads by the time to list all databases of the node. A restore of the whole fleet still needs every range's checkpoint, and `restorable_through` is null until then.

**Tests.** `TestUploadBeforeTheCheckpointOfItsRangeIsComplete`, and test/bugs/backup/snapshot_precedes_first_checkpoint, which failed in 1 of 8 runs without the fix, and in none of 25 with it.
