# A late tombstone covered the next database of its name

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** During an outage of the store, an app deleted a missing name, created it and wrote to it. `backup restore` later failed for that live database.

**Cause.** A tombstone had the time of its upload. That followed the database's last change, so the deletion seemed to mean a database that a forced recovery had lost.

**Fix.** The home range stores the deletion's time with the obligation to upload, and the tombstone takes it. That also dates the deletion of a real database correctly for the backups of other clusters.

**Cost.** One more read of the home range for each upload of a tombstone.

**Limit.** A deletion that storage format 2 left unfinished, and a tombstone that is uploaded again to another store, have the time of that upload.

**Test.** `TestLateTombstoneOfANameSparesItsNextDatabase`.

**Open.** An independent tester (a model) showed the first limit in a restored cluster: `backup restore` fails for the recreated database, and asks for `--ignore-deletions-in`.
test/bugs/backup/undated_deletion_blocks_recreated_database is an expected failure. No fix was tried: a guessed time that is too early could return a deleted database from another cluster's backup.
