# Deleted large rows stay on disk

**Found by** an independent tester (a model).

**How it shows.** Deleted large rows stay on disk if they are among many small rows.

**Cause,** as read in the code. `listPieces` in `internal/storage/engine/reclaim.go` takes Pebble's `PointDeletionsBytesEstimate`, which assumes the average size of the values below a
deletion, because `internal/storage/mvcc/writer.go` writes Delete and not `DeleteSized`. One row in 31 is then below `garbageDivisor`, so `findReclaimablePiece` never selects the span.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/deleted_large_rows_stay_on_disk.
