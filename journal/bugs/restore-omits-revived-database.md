# A restore omits a database that a recovery without the store has revived

**Found by** an independent tester (a model) of the backup, also on 063643c6.

**How it shows.** The survivor has missed a deletion, and runs with `--backup-url none` during `range recover`. The database returns, and takes commits and snapshots once the store is back.
`backup restore` omits it, and exits with 0.

**Cause.** The recovery cannot read the tombstone, and nothing applies that when the store returns. `judgeTombstone` lets the cluster's own tombstone of an ID outrank all changes.

## Open

**A failed attempt.** A change that is later than that tombstone made the restore ask the operator. That failed `TestTombstoneCoversOnlyItsOwnCopy` and `TestDeletionWithALateClockFollowsAnAbandonedStore`:
a late clock then puts ordinary deletions in doubt, and lets `--ignore-deletions-in` undo them.

A rule without clocks needs the deletion's version in the tombstone, which has only the database's ID. Deleting the database when the store returns would destroy commits that were acknowledged meanwhile.

**Test.** test/bugs/backup/restore_omits_database_revived_without_store.
