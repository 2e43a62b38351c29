# A series of small clones outran the backup

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** On a link of 2 MB/s, a cluster was lost 15 s after 20 clones of 3 MB. `backup restore` lacked 17 to 20 of them.

**Cause.** The upload capacity is compared with one database's unsaved changes, and each clone was below it.

**Fix.** A clone above 1 MiB is acknowledged after its upload. [Commits of many databases](slow-link-delays-acknowledged-commits.md#open), and smaller clones, can still exceed the link together.

**Cost.** Such a clone takes longer by its upload.

**Tests.** `TestCloneWithinTheCapacityIsAcknowledgedAfterItsUpload`, test/bugs/backup/commit_behind_small_clones_is_late.

[One backpressure rule](../backup-lag.md) has since replaced the mechanism that `TestCloneWithinTheCapacityIsAcknowledgedAfterItsUpload` tested, so that test no longer exists.
