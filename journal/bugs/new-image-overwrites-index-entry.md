# A new base image overwrites the index entry of the former

**Found by** an independent tester (a model).

**How it shows.** After `backup set-store --moved` to a complete copy, every earlier time in the restore window is refused for an idle database. After `backup set-store --moved`, the rows of
a deleted database stay in the store for good.

**Cause,** as read in the code. `export.writeImageAtCursor` in `internal/backup/export.go` gives the new image the same From and To and the current time, so `attempt.writeExtents` in
`internal/storage/concurrency/extent_index.go` overwrites the only entry that covers earlier times. Only `Config.removeExtents` schedules an archive's review, so the former image is never
deleted. `--abandon-former` with the current URL and a repair use the same code.

**Open.** No fix has been tried.

**Tests.** The expected failures test/bugs/backup/moved_store_refuses_time_of_idle_database and test/bugs/backup/moved_store_keeps_deleted_database.
