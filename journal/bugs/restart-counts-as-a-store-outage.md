# A restarted leader acknowledged a huge commit before its upload

**Found by** an independent tester (a model) of the backup. A node restarted and got the leadership while a commit of 70 MB [waited for its upload](commits-outrun-the-backup.md). It acknowledged at once, and a cluster that was lost 11 s later lacked the commit.

**Cause.** A node counted the time before its first round as an outage of the store, and no commit waits for the backlog of an outage. The other two waits had the same check. They also ended on a new leader that had not yet searched its ranges for work.

**Fix.** Only a failed or late round is an outage. Commits wait from the uploader's start, and before that search.

**Cost.** A restart forgets an outage, so commits can wait for its backlog if that is under 2 minutes old and the store works. A node that starts beside a silent store holds late commits until that has been silent for 5 s.

**Tests.** `TestHugeCommitIsAcknowledgedAfterItsUpload/restart` and `TestCommitsWaitBeforeTheFirstRoundUnlessItFails`. The tester's script takes up to 72 s; it failed before the fix and passed three times after it.
