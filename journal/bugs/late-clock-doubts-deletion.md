# A late clock made a restore doubt a deletion

**Found by** an independent tester (a model) of the core.

**How it showed.** After `set-store --abandon-former`, a leader whose clock was 2 minutes late deleted a database. `backup restore` exited with 1, and asked for `--ignore-deletions-in`.

**Cause.** The tombstone's time preceded the start of the database's chain in the new store, which is how a deletion looks that a rollback has undone.

**Attempt, undone.** d87a70dc dated a tombstone no earlier than the base images of its database. Another tester (a model) lost a database with it: a drill's clock was fast during its first image, so its tombstone lay in the future,
and a restore omitted the live database with exit status 0 (test/bugs/backup/fast_clock_at_image_hides_live_database).
After a rollback, such a tombstone also made `range recover` delete a live database (test/bugs/backup/fast_clock_at_image_deletes_database_after_rollback).

**Fix.** A restore reads only the manifest logs of the store's current identity. A deletion in those was therefore in effect after the change of the store, so its time is no longer compared with that of the identity.
The verdict is the one that a correct clock gives. No format and no tombstone's time changes.

**Limit,** as read in the code. The times still decide, with an explicit error, after a recorded rollback or a restart of the chain, and if the cluster is lost between the tombstone and its record in the manifest.

**Tests.** `TestDeletionWithALateClockFollowsAnAbandonedStore`, test/bugs/backup/late_clock_after_abandoned_store_doubts_deletion.
