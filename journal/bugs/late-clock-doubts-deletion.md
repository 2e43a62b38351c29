# A late clock made a restore doubt a deletion

**Found by** an independent tester (a model) of the core.

**How it showed.** After `set-store --abandon-former`, a leader whose clock was 2 minutes late deleted a database. `backup restore` exited with 1, and asked for `--ignore-deletions-in`.

**Cause.** The tombstone's time preceded the start of the database's chain in the new store, which is how a deletion looks that a rollback has undone.

**Fix.** A tombstone is dated no earlier than the base images in its database's index, which the deletion follows whatever the clocks say.
The reader is unchanged, since the store cannot tell the two cases apart. An image whose index update the deletion overtakes does not count.

**Cost.** Each upload of a tombstone lists the database's extent index.

**Tests.** `TestLateClockDatesNoDeletionBeforeItsDatabase`, test/bugs/backup/late_clock_after_abandoned_store_doubts_deletion.
