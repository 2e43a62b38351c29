# Deleted large rows stay on disk

**Found by** an independent tester (a model).

**How it shows.** Deleted large rows stay on disk if they are among many small rows. 14 minutes after the deletion of one row in 31, a database of 7 MiB had 60 MiB of table files.

**Cause.** `listPieces` in `internal/storage/engine/reclaim.go` takes Pebble's `PointDeletionsBytesEstimate`, which assumes the average size of the values below an unsized
tombstone. One row in 31 is then below `garbageDivisor`, so `findReclaimablePiece` never selects the span.

**Fix.** From cluster version 6 on, the deletion of a record is a `DeleteSized` with the length of its value (`Writer.DeleteRecord`). That includes the rows of a small dropped table.

**Cost.** Up to 5 bytes per deleted key in a command.

**Limit.** These bytes leave only with a later compaction of their span: rows that were deleted before the finalization, a large value that an update has replaced by a small one, and among small rows
a large row whose update and deletion meet in one flush or compaction.

**Tests.** `TestDeletedLargeRecordsAreReclaimed`, test/bugs/operations/deleted_large_rows_stay_on_disk.
