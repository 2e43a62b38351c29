# Commits were acknowledged behind an upload whose size the leader did not know

**Found by** reading the limits of [an earlier fix](slow-link-delays-acknowledged-commits.md), and the third case also by an independent tester (a model) of the operator's tools.
On a link of 1 MB/s, a lost cluster lacked a commit that had been acknowledged 11 s earlier.

| Case | Cause | Fix |
| --- | --- | --- |
| Behind the first image of a clone of 16 MB | Only a change's own writes counted as unsaved. | The image counts too, for a restore as well. The request for a clone waits as a large commit does. |
| After a change of leader during an upload of 16 MB | The excess was in the leader's memory. Only its coordinator told the next one, and that had died. | The usage record holds its version and size. |
| 22 of 30 databases of 700 kB after the upgrade | Each [needs an image](upgrade-image-is-deferred.md), and those queue for the link. Only a database above 1 MiB held its commits, and only from a lag of 8.5 s. | Such a commit is acknowledged after its upload. The reply says so, and the coordinator then waits as for a huge commit. |

Rejected without a trial: holding small upgraded databases from a lag of 8.5 s too, which leaves their first commits late. Holding every commit behind an inherited backlog would lengthen each failover by an upload.

**Cost.** A large clone takes longer by its upload. Each upgraded database's first commits wait for its image and for those ahead of it, for up to 2 minutes, and not for a store that is failing.
Two numbers are added to the usage record while there is an excess.

**Not covered.** Changes within the capacity, whose upload a new leader starts again. An upgraded database's commit whose wait is canceled.

**Tests.** `TestBaseImageOfALoadIsAnExcess`, `TestNextLeadershipHoldsCommitsBehindAnExcess`, `TestFirstCommitOfAChainOfFormat2IsAcknowledgedAfterItsUpload`. In test/bugs/backup: commit_behind_clone_image_is_late,
commit_after_leader_change_is_late and commit_behind_upgrade_images_is_late. `TestCommitsWaitForTheImageOfAChainOfFormat2` had required that the first commit does not wait; it now requires that of an advisory lock.

**An independent tester (a model) of this fix found two commits that did not wait** for an upgraded database's image. An autocommit `UPDATE` by key ignored the reply's flag, so 25 of 30 databases
lost an update of 11 s earlier. The reply to a resent commit that had already succeeded lacked the flag. Both wait now: `TestFirstPatchOfAChainOfFormat2IsAcknowledgedAfterItsUpload`,
`TestResentCommitOfAChainOfFormat2IsAcknowledgedAfterItsUpload`.

Later fixes cover [cancellations](foreign-cancellation-ends-upload-wait.md), [a stalled store](commit-waits-for-stalled-store.md), [settings and sequences](settings-precede-upgrade-image.md),
[a series of clones](small-clones-outrun-the-backup.md), and [another store](commits-precede-image-in-another-store.md).
