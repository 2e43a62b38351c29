# A slow first base image leaves a gap

**Found by** an independent tester (a model).

**How it shows.** A clone whose first base image takes over 10 minutes has no history for that time, although the store is healthy throughout.

**Cause,** as read in the code. Only the image that closes a gap follows newer versions (`internal/backup/long_image.go`); a first image reads one version, and is dropped when that expires.

**Fix.** After its first segment of 2 minutes, every image that continues a chain moves to newer versions. Before each move, it spools the changes of that segment, and reads the earlier value of each key that
they write or drop ahead of it (`preservedRows`). Later segments use those values, so the image has the state of its first version. An ordinary extent with the spooled changes follows it, so no format changes.
This replaces the renewal of an [idle database's](slow-first-image-starts-again.md) version.

That alone failed the case: the image started again after 928 s. A segment ended only between two writes, and one write waits for two parts of 8 MiB, which can outlast a version on a shared link.
`segmentWriter` now writes in the background, and a segment ends after 2 minutes also while a write is blocked.

That failed the case too: after 935 s, a part had used up its three attempts. An attempt failed 10 s after the transport had last read from its body. The kernel and a proxy buffer about 350 kB
behind that read, which take 23 s when four parts share 60 kB/s. So each part timed out just before its end, on a link that was progressing. The timeout of a request now also allows for 1 MiB
at the mean rate of its body, and at most 2 minutes (`estimateDrainDuration`). That covers every upload to S3.

**Sibling.** A restore omitted a database whose first image was not uploaded, and exited with 0, unless a checkpoint happened to list it. Each round now records the databases whose creation has been pending for 5 s, with
a [record without extents](unsaved-database-has-no-position.md), and checkpoints keep them. `backup restore` and `backup verify` name those as failed. A creation of the last 9 s can still be absent, like any commit of that time.

**Cost.** One read for each changed key ahead of the image, and temporary files for those values and the changes. `backup verify` exits with 1 while such an image is being uploaded.
An attempt that really stalls is repeated later: by 0.1 s after sending at 10 MB/s, and by 70 s at 15 kB/s.

**Limit.** A gap remains if the image starts after its version has expired, if it [is interrupted](interrupted-first-image-leaves-gap.md) for over 10 minutes, if its changes exceed the database's size and 1 GiB, or if their upload at its end takes over 10 minutes.

**Tests.** `TestFirstImageOfAWrittenCloneKeepsItsHistory`, `TestFirstImageMovesToNewerVersionsWhileAWriteIsBlocked`, `TestPartOnASlowLinkOutlastsItsBufferedBytes`,
`TestUnansweredPartFailsAfterItsBufferedBytes`, `TestRestoreNamesADatabaseWhoseFirstImageIsOverdue`, test/bugs/backup/slow_first_image_leaves_gap and restore_omits_clone_without_image.

## The buffered end of the image

**Found by** an independent tester (a model) of the backup.

**How it showed.** Four clones of 15 MB on a link of 70 kB/s each had a gap of 13 minutes, without any fault.

**Cause.** An S3 upload buffers three parts of 8 MiB. Its completion, which sends those, followed the last segment, so nothing spooled the changes or extended the journal meanwhile.

**Fix.** The completion runs in the background like any page (`segmentWriter.finishImage`), and segments continue until it ends. The changes therefore go to an archive of their own,
unless the image has at most 4 MiB. The manifest records the image before the upload of that archive, and again with it. No format changes.

**A failed attempt.** 852c44ee lacked the first of those records, so a cluster that was lost during the upload of the changes lost a clone whose image was complete. Another tester (a model) showed that.

**Cost.** One more archive and one more batch of the manifest for each long first image.

**Limit,** as read in the code. Nothing spools during the upload of a shared object, which holds the images of up to 4 MiB, during that of the spooled changes, or during the completion of an image that closes a gap. A gap follows if one of those takes over 10 minutes.

**Tests.** `TestFirstImageKeepsItsHistoryWhileItsCommitIsBlocked`, and in test/bugs/backup, buffered_first_image_leaves_gap and uploaded_first_image_is_not_restored.

## A recovery between the image and its changes

An independent tester (a model) of the backup found this regression of the fix above.

**How it showed.** `backup restore --timestamp` exited with 0, and returned only the image for a time at which the survivor had later commits.

**Cause.** An extent in the gap of a recovery counted as proof that the store had all commits until then. The image's first record is no such proof.

**Fix.** An archived image at the first version of the gap, with no extent after it, serves no time in that gap.

**Cost.** Such a time is also refused for a large clone without commits, if the survivor has missed the record of its first upload.

**Tests.** `TestFirstImageWithoutItsChangesServesNoTimeInTheGapOfARecovery`, test/bugs/backup/timestamp_after_first_image_omits_surviving_commits.
