# The corruption of a large range is never repaired

**Found by** an independent tester (a model).

**How it shows.** A corrupt table is never repaired if a peer needs over 60 s to read the range, and its rows stay unreadable beside two intact replicas.

**Cause,** as read in the code. `tickDamage` in `internal/storage/replica/damage.go` calls `startInspection` every `inspectionIntervalTicks` (60 s), which draws a new `inspectionID` and
empties `confirmedBoundsVersions`, and `handleIntactAnswer` drops an answer with an earlier ID. So the confirmations of all affected ranges must be requested and answered within one
interval. Until the patch, the leader only redirects the failed request (`internal/storage/concurrency/reply.go`, `reply`), and keeps its leadership.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/large_range_corruption_is_never_repaired.
