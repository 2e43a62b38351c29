# An idle database kept the stale sequence of b8828e1's backup

**Found by** an independent tester (a model) of the backup.

**How it showed.** b8828e1 had [omitted a `nextval` of a split database](sequence-outside-home.md) from its backup. The database stayed idle after the upgrade,
and a restored copy issued the value again.

**Cause.** The base image that replaces a chain of storage format 2 waited for the database's first change.

**Fix.** The uploader logs an empty change in each idle split database with such a chain. It uses the one worker for optional images, so that the images
for which commits wait keep theirs.

**Cost.** Each split database is uploaded once after the upgrade, even if it is idle, and counts in the lag until then.

**Tests.** `TestIdleSplitDatabaseOfFormat2GetsABaseImage` and test/bugs/backup/upgrade_keeps_stale_sequence_backup.
