# Copies from before the upgrade revive a deleted database

**Found by** an independent tester (a model) of the fixes.

**How it showed.** All storage nodes started on copies of their directories from b8828e1, and served a database whose tombstone was in the backup store.

**Cause.** From reading the code: such a start records a rollback in the store, but applies no tombstone as `range recover` does.

**Open.** No fix has been tried.

**Test,** expected to fail: test/bugs/replication/pre_upgrade_copies_revive_database.
