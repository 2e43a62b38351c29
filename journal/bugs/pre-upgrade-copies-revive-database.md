# Copies from before the upgrade revived a deleted database

**Found by** an independent tester (a model) of the fixes.

**How it showed.** All storage nodes started on copies of their directories from b8828e1, and served a database whose tombstone was in the backup store.

**Cause.** A disk that the store contradicts never serves, and that is what keeps deletions in force. A directory that has never saved a disk version was
excused, so that a cluster can be upgraded again after a rollback. The excuse ignored the tombstones.

**Fix.** Such a node looks up the tombstone of each of its databases, as `range recover` does, before it serves. With one, its disk is old: it names the
database and stays out of service. `range recover` then repeats the deletion, and an empty store keeps the database.

**Rejected.** Repeating the deletion at the start. After a rollback the earlier release may have taken commits in that database for months, and only the
operator knows which of the two histories counts.

**Cost.** Two requests to the store per local database, once, at a start that the store contradicts. That start waits for them.

**Test.** test/bugs/replication/pre_upgrade_copies_revive_database.
