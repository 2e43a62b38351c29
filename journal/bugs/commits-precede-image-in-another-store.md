# Commits were acknowledged long before their database's image reached another store

**Found by** reading the limits of [an earlier fix](commits-precede-an-unmeasured-upload.md), and reproduced on real processes.

**How it showed.** A cluster with a database of 25 MB got another store behind a link of 1 MB/s. It was lost 11 s after a small commit, and that store had nothing of the database.

**Cause.** The changes wait for the database's first image in that store. The leader knew of such an image only after an upgrade.

**Fix.** The leader compares the identity of the chain's store with that of its node's [last round](commits-precede-image-in-emptied-store.md). While they differ, a commit is acknowledged after its upload, as after an upgrade.

**Cost.** After a change of the store, or when a store is emptied or found incomplete, a database's commits wait for its image. That lasts for up to 2 minutes, and not while the store is failing.
A change of settings gets 503 after 30 s of it.

**Limit.** A commit does not wait before its node's first round, or on a node that has not received the setting. Nor does it wait for a cluster's first store, whose images close gaps.

**Tests.** `TestCommitIsAcknowledgedAfterTheFirstImageInAnotherStore`, test/bugs/backup/commit_behind_image_of_new_store_is_late.

## Before the next round

On a busy machine, that case failed in 1 of 4 runs: the insert that directly followed `set-store --abandon-former` returned at once. The leader had the new setting, but compared with the identity of its last round.
A change during a round, or during the pause after it, did not start the next one either, so that took up to 4 s.

The leader now uses the setting's identity from the moment at which it has that. Until a round has tried it, jobs do not start, and an outage of the former store ends no wait.
`TestCommitWaitsForItsImageBeforeARoundHasSeenTheNextStore` shows it.
