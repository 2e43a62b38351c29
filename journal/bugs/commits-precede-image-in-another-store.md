# Commits were acknowledged long before their database's image reached another store

**Found by** reading the limits of [an earlier fix](commits-precede-an-unmeasured-upload.md), and reproduced on real processes.

**How it showed.** A cluster with a database of 25 MB got another store behind a link of 1 MB/s. It was lost 11 s after a small commit, and that store had nothing of the database.

**Cause.** The changes wait for the database's first image in that store. The leader knew of such an image only after an upgrade.

**Fix.** The leader compares the identity of the chain's store with that of its node's [last round](commits-precede-image-in-emptied-store.md). While they differ, a commit is acknowledged after its upload, as after an upgrade.

**Cost.** After a change of the store, or when a store is emptied or found incomplete, a database's commits wait for its image. That lasts for up to 2 minutes, and not while the store is failing.
A change of settings gets 503 after 30 s of it.

**Limit.** A commit does not wait before its node has read the store's identity, or while that store is unconfirmed. Nor does it wait for a cluster's first store, whose images close gaps.

**Tests.** `TestCommitIsAcknowledgedAfterTheFirstImageInAnotherStore`, test/bugs/backup/commit_behind_image_of_new_store_is_late.

## Open

On a busy machine, test/bugs/backup/commit_behind_image_of_new_store_is_late failed in 1 of 4 runs, and in 1 of 3 on 063643c6. The insert that directly follows `set-store --abandon-former`
returned at once, and 11 s later `backup restore` exited with 1, because the new store lacked the database. The leader probably had not learned of the change yet; that is not confirmed.
No fix has been tried. The case is an intermittent expected failure.
