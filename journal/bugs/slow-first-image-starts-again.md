# A slow first base image starts again

**Found by** a rerun (by a model) of the cases that CI omits.

**How it shows.** An idle clone of 100 MB on a link of 100 kB/s has no backup after 1.4 times its transfer time, and `backup restore` omits it with exit status 0. That was one run at
`063643c6`, without its control.

**Cause.** The load of the clone moved its range's leadership seconds after the start of the image. Both nodes then uploaded it over one link, which took twice the time. Three of three runs had two uploads in the store.
A new leader also assumes that each of its databases has deleted rows, so the version of an idle database expires with the writes of its neighbors. The image then started again, as that of a gap.

**Fix.** A former leader stops its export 20 s after the move, if it had started less than 20 s before. It does so once per cursor, so that repeated moves cannot starve the upload.
A large image [moves to a newer version](slow-first-image-leaves-gap.md) every 2 minutes.

**Cost.** Up to 40 s of an upload are wasted. A later move still causes two uploads, of which the first to finish counts.

**Tests.** `TestFormerLeaderLeavesAYoungExportToItsSuccessorOnce`, `TestFirstImageOfAnIdleCloneOutlastsTheHistoryOfItsVersion`, test/bugs/operations/large_image_never_uploads.
The request for its clone may [wait for the upload](../../docs/restore.md) for 120 s, so the case allows it 180 s, and counts that time toward the image's.
