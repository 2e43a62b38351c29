# A scan needed a request per 256 earlier deletions

**Found by** an independent tester (a model). 063643c6 does not have the bug.

**How it showed.** A scan of 11 rows at a snapshot over 1 s old took 1,430 sequential storage requests, after 300,000 deletions before that snapshot and one after it.

**Cause.** The first fix of [a starving reverse scan](reverse-scan-starves-beside-updates.md) ended each reply at the 256th record of the deletion history. That included deletions before the snapshot, and
those of rows that were inserted after it. A scan restores neither.

**Fix.** `findDeletionLimit` counts only the rows of the snapshot, and otherwise stops at the cost of one reply. If it has seen no deletion after the snapshot by then, it sets no limit.
Successive scans in the case of the reverse scan took 5.3, 5.8 and 19.5 s before, and 4.0 to 4.5 s after.

**Cost.** Where deletions from before and after the snapshot interleave, a scan still needs one request per few thousand of them.

**Tests.** `TestScanNeedsFewRequestsForDeletedRowsThatItDoesNotRestore` and test/bugs/containment/old_scan_pages_through_earlier_deletions.
