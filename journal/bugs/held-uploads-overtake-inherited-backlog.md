# Held uploads overtake an inherited backlog

**Found by** reading the fix for [later uploads that overtake an acknowledged commit](later-uploads-overtake-acknowledged-commit.md).

**How it showed.** On a link of 1 MB/s, a commit of 2.5 MB was acknowledged. 30 other databases of the range each committed 2 MB, and their leader was killed while those commits were held. 11 s after the acknowledgment the store lacked the first commit.
A first script, in which the other commits began after the kill, passed: the next leader's early round started the inherited upload first.

**Cause.** The size of a backlog, and how much of it is acknowledged, were only in the leader's memory. The next leader left an inherited backlog out of its forecasts and of the order of its uploads.
A held commit behind such a backlog also made all of it count as held. And `bulkLane` had one queue and one writer, so an upload that arrives with a leadership waited for those that had started.

**Fix.** The usage record holds both sizes for a backlog from 4 KiB on. A new leadership reports them to its node at its start. An inherited, acknowledged backlog defers every held upload, whatever its age.
Held uploads have their own lane and writer. Without stored sizes, as before `upgrade finalize`, the whole backlog counts as acknowledged.

**Not built.** Measuring the change log at a leader change misses the chunks of two-phase commits.

**Cost.** One more write of the usage record per 64 KiB of backlog, for commits that do not change the database's size.

**Tests.** test/bugs/backup/inherited_held_commits_overtake_acknowledged_one; `TestHeldCommitIsUploadedAfterInheritedAcknowledgedOnes`.

## Uploads that have started

**Found by** an independent tester (a model), from a remark of the first fix's author. With a link of 1 MB/s per node, the next leader was uploading six held commits of 6 or 12 MB.
The inherited 2.5 MB had to share the link with them, and were missing from the store after 11 s in 5 of 6 runs.

**Fix.** A held upload with an archive of its own is canceled once the node inherits an acknowledged backlog of over 250 ms of link time, and then waits like any held upload.
Frequent leader changes with such backlogs can starve it. That delays unacknowledged commits, which is better than losing acknowledged ones.
A first version failed in 1 of 6 runs. Leaderships moved during the runs, and it did not cancel the uploads of a former leader, which is the likely cause. With those canceled too, 9 runs passed and none showed the bug.

**Open.** An inherited upload still shares the link with images, with acknowledged uploads, and with one shared object of held commits. The manual lists that with the links that slow down.

**Tests.** test/bugs/backup/inherited_upload_shares_link_with_running_ones; `TestInheritedBacklogPreemptsARunningHeldUpload`.
