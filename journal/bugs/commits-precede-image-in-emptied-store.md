# A busy database's commits did not wait for its image in an emptied store

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** A store was emptied while a database committed without a pause. Commits were acknowledged for 25 s while the store had nothing of the database, in 3 of 7 runs.

**Cause.** An upload with the former identity failed, which counted as an outage, and no commit waits for the backlog of one. [The wait](commits-precede-image-in-another-store.md) itself
started such an upload, since it used a new identity before the jobs did. An upload in progress at the emptying fails likewise.

**Fix.** The wait uses the identities of the last round, as jobs do. The round that finds the store emptied discards the earlier failures. An upload with a former identity that fails after that round is repeated at once, and is no outage.

**Cost.** If a store returns empty from an outage of less than 2 minutes, commits wait for their database's image.

**Tests.** `TestCommitWaitsForTheImageAfterTheEmptyingHasFailedAnUpload`, test/bugs/backup/commits_precede_image_in_emptied_store.
