# A late clock made a restore doubt a deletion

**Found by** an independent tester (a model) of the core.

**How it showed.** After `set-store --abandon-former`, a leader whose clock was 2 minutes late deleted a database. `backup restore` exited with 1, and asked for `--ignore-deletions-in`.

**Cause.** The tombstone's time preceded the start of the database's chain in the new store, which is how a deletion looks that a rollback has undone.

**Attempt, undone.** d87a70dc dated a tombstone no earlier than the base images of its database. Another tester (a model) lost a database with it: a drill's clock was fast during its first image, so its tombstone lay in the future,
and a restore omitted the live database with exit status 0 (test/bugs/backup/fast_clock_at_image_hides_live_database).
After a rollback, such a tombstone also made `range recover` delete a live database (test/bugs/backup/fast_clock_at_image_deletes_database_after_rollback).

**Open.** The error is explicit, and the database stays deleted. The store cannot tell the two cases apart by wall time.

**Test.** The expected failure test/bugs/backup/late_clock_after_abandoned_store_doubts_deletion.
