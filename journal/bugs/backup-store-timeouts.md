# Requests to the backup store had a fixed timeout or none

**Found by** independent testers (models) of the backup. One unanswered PUT stopped a database's backup for 15 minutes, and a silent store or
filesystem hung restores, snapshots and deletions. On a slow link, a shared object and a fleet restore timed out in every attempt. A node did not start without its directory.

**Cause.** Small requests had 30 s in total, whatever the link, and large ones had no timeout. The library for directories ignores contexts, and opens the directory at once.

**Fix.** Every request has one timeout, without progress. An S3 attempt gets 10 s, and the SDK makes three. `TCP_NOTSENT_LOWAT` keeps the kernel's
buffer from hiding progress. A read continues after a broken response, and a process prefetches at most 16 MiB. A directory store makes its own system calls, in at
most 256 goroutines, and waits 30 s for each. Halving the batch after a timeout was rejected, since one extent can still be too large.

**Cost.** A directory store copies each transfer once more.

**Tests.** `TestUnansweredUploadIsRepeated`, `TestStalledResponseIsContinued`, `TestSilentStoreFailsTheReplayOfALargeExtent`, `TestSlowTransferOutlastsTheProgressTimeout`, `TestSharedObjectMayTakeAsLongAsItsJobs` and
`TestSilentDirectoryObeysTheContext`. In test/bugs: backup/stalled_upload_stops_backup, backup/silent_store_hangs_restore, backup/silent_directory_hangs_requests,
backup/unreachable_directory_stops_start, backup/slow_link_never_uploads_shared_object and backup/slow_link_fails_fleet_restore.
