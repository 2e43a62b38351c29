# An interrupted first base image leaves a gap

**Found by** a developer (a model), as a sibling of [a slow first image](slow-first-image-leaves-gap.md).

**How it shows.** The store is down for 45 s, after 13 minutes of a clone's first base image. The clone then has no history from its creation until after the outage.

**Cause.** A part fails after three attempts, which take seconds if the store refuses connections. That ends the image, and the next cannot read the expired first version.

**Fix.** From its third minute on, a long image repeats a failed part, or the completion of its S3 upload, for up to 10 minutes (`outageMiddleware`). It moves to newer versions meanwhile.
It gives up at once after an error that the SDK does not retry, or once the cluster writes to other stores.

**Cost.** The image keeps its worker, its buffers and its temporary files during the outage.

**Tests.** `TestLongImageOutlastsAnOutage`, test/bugs/backup/outage_during_first_image_leaves_gap.

## Other interruptions

**How it showed.** The gap remained if the image's node stopped, if a directory store failed, or if the store failed between the completion of the upload and its record in the manifest.

**Cause.** The spooled changes and the preserved rows were temporary files of one process.

**Fix.** After its first segment, an image uploads both to a journal in the store, every 10 s and in the background (`imageJournal`). It then preserves the first value of every changed key, and not only of those ahead of it.
An export whose change log has expired loads the journal of its cursor, and reads the image again from the journal's last version. The log must still have the change that ends the journal, with the same time, which excludes a journal from before a rollback.
The advance deletes the journal, and the collector those that remain. This needs cluster version 6, because 063643c6 would not collect them.

**Rejected.** Keeping the first version instead holds back the history of every database on each replica, for up to half of the restore window.

**Cost.** While an image takes over 2 minutes, its changes are uploaded twice, as are the first values of its changed or dropped rows. That makes one object every 10 s. Each image that closes a gap first lists its journal.
A resumed image uploads all rows again.

**Tests.** internal/backup/image_journal_test.go, test/bugs/backup/restart_during_first_image_leaves_gap.

## Open

The gap remains if the image starts again over 10 minutes after the last part that the store has. A part with a large dropped table can take that long on a slow link.
An independent tester (a model) of the backup showed that: a clone of 100 MB on a link of 100 kB/s drops its table after 150 s, and its node restarts after 800 s.

These fixes were considered, and none was built:

- **Smaller parts, or a pause of the image in favor of the journal.** The link carries at most 80 MB before the restart, so no order of uploads saves the 100 MB of dropped rows. Their version has expired by then.
- **A part with the changes but without the dropped rows.** The image could not be read again from it, so the changes would have no base.
- **Temporary files that survive a restart.** That needs a stored format, syncs and a collection in the data directory, and fails if another node becomes the leader.
- **Keeping the dropped rows in storage until the image is uploaded.** Only this covers every case. History expires by whole epochs for all databases, so it needs a replicated retention of single spans.

**Test.** test/bugs/backup/restart_after_drop_during_first_image_leaves_gap.
