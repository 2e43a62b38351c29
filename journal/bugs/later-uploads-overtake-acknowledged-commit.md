# Later uploads overtake an acknowledged commit

**Found by** an independent tester (a model), who checked [the argument that no asynchronous backup bounds the lag](slow-link-delays-acknowledged-commits.md#open).

**How it showed.** On a link with a constant rate of 1 MB/s, a commit of 600 kB was acknowledged. 30 other databases of the node then each committed 2 MB. 11 s later the store lacked the first commit. 808e25a9 has this bug too.

**Cause,** from the code. The acknowledged backlog waits for the next round, and then goes to the back of `bulkLane`. Each job for which a commit waits goes to its front.

**Fix.** A large upload whose first change is still unacknowledged does not start while the node has an earlier, acknowledged backlog above 64 KiB. It starts the uploads of those instead, and occupies no worker meanwhile.
Nothing starves: later backlogs never count, an earlier one counts only until it is 10 s old, and no upload is canceled. No format changes.

**Rejected.** Ordering `bulkLane` by age does not suffice, because one object takes the extents of all waiting workers, and uploads above 4 MiB share the link.
The unreleased commit 2724e997 canceled running uploads, which can starve them, and needed two more fields in the usage record.

**Cost.** A commit that waits for its upload also waits for those earlier uploads, for at most 10 s. These do not wait for their round.

**Limit.** A new leader does not know the size of an inherited backlog, so that defers no upload.

**Tests.** `TestHeldUploadFollowsEarlierAcknowledgedBacklogs`, test/bugs/backup/later_uploads_overtake_acknowledged_commit.
