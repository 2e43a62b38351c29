# Snapshots starve the repair of a corrupt block

**Found by** an independent tester (a model).

**How it shows.** A node that returns with one corrupt block and needs several snapshots neither repairs the block nor catches up.

**Cause,** as read in the code. `tickDamage` in `internal/storage/replica/damage.go` starts no patch while any incoming snapshot has a plan, and `planInstallation` in `snapshot_receiver.go`
refuses snapshots only during a patch, not while damage waits for one. `install` in `snapshot_data.go` calls `listStoredSpans` in `scan.go`, which seeks to the first key of every space, also
outside the range. Each failed read of the block takes seconds (Pebble's search for a flipped bit), and the readers queue, so the installations overlap.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/snapshots_starve_corruption_repair.
