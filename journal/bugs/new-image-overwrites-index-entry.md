# A new base image overwrites the index entry of the former

**Found by** an independent tester (a model).

**How it shows.** After `backup set-store --moved` to a complete copy, every earlier time in the restore window is refused for an idle database. After `backup set-store --moved`, the rows of
a deleted database stay in the store for good.

**Cause.** `export.writeImageAtCursor` in `internal/backup/export.go` gives the new image the same From and To and the current time, so `attempt.writeExtents` in
`internal/storage/concurrency/extent_index.go` overwrites the only entry that covers earlier times. Only `Config.removeExtents` schedules an archive's review, so the former image is never
deleted. `--abandon-former` with the current URL and a repair use the same code.

**Fix.** An image that replaces an index entry schedules the review of that entry's archive. In another store it also keeps the entry's time, since it has the same state.
A repair keeps the current time, so that no restore prefers a copy of the damaged image.

**Cost.** One more read of the index per image at the cursor.

**Tests.** `TestMovedStoreKeepsTheEarlierTimesOfAnIdleDatabase`, `TestArchiveOfAReplacedImageIsCollected`, test/bugs/backup/moved_store_refuses_time_of_idle_database and moved_store_keeps_deleted_database.
