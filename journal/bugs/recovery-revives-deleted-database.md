# `range recover` revived a deleted database

**Found by** an independent tester (a model) of the backup.

**How it showed.** The survivor had missed a confirmed deletion. The database served its rows again and accepted commits, which
`backup restore` then omitted because of the tombstone.

**Cause.** Only `backup restore` read tombstones.

**Fix.** Before it recovers, the survivor's node asks the store for the tombstone of each database in its engine and in the unapplied
entries of its log, and in a range that an unfinished merge joins to it. The recovery's batch deletes those that have one. If the
store cannot be read, the recovery is refused and changes nothing. A cluster without a backup store has no other record of a deletion,
so there it is a lost commit like any other.

A tester of this fix restarted the survivor on an empty mount point, where no tombstone was found. The store must now have an identity
that the range's databases were uploaded to.

**Rejected.** Deleting after the recovery: the database would be served in between, and for good after a crash.

**Cost.** One request to the store per database of the range.

**Tests.** test/bugs/backup/range_recover_revives_deleted_database, test/bugs/replication/recovery_with_unmounted_store_revives_database and
test/bugs/operations/recover_revives_database_of_unapplied_entry.
