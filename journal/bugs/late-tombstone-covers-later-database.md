# A late tombstone covered the next database of its name

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** During an outage of the store, an app deleted a missing name, created it and wrote to it. `backup restore` later failed for that live database.

**Cause.** A tombstone had the time of its upload. That followed the database's last change, so the deletion seemed to mean a database that a forced recovery had lost.

**Fix.** The home range stores the deletion's time with the obligation to upload, and the tombstone takes it. That also dates the deletion of a real database correctly for the backups of other clusters.

**Cost.** One more read of the home range for each upload of a tombstone.

**Undated deletions.** One that storage format 2 left unfinished has the time of its upload. An independent tester (a model) showed that `backup restore` then failed for the recreated database of a restored cluster.
A guessed time that is too early could return a deleted database from another cluster's backup. So the tombstone keeps the late time, and the uploader logs an empty change in the name's live database after it.
The failure remains only if the cluster is lost before that change is uploaded.

**Tests.** `TestLateTombstoneOfANameSparesItsNextDatabase`, `TestUndatedTombstoneSparesTheNextDatabaseOfItsName`, test/bugs/backup/undated_deletion_blocks_recreated_database.
