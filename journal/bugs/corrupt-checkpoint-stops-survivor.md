# A corrupt checkpoint stops the survivor

**Found by** an independent tester (a model).

**How it shows.** A corrupt block in a checkpoint makes the only survivor exit during `range recover`, and after each restart.

**Cause,** as read in the code. `Store.readCheckpoint` (`internal/storage/replica/checkpoints.go`) opens Pebble without an `EventListener`, whose default `DataCorruption` calls `os.Exit`.
Nothing verifies a checkpoint's tables before the plan is stored.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/replication/corrupt_checkpoint_stops_survivor.
