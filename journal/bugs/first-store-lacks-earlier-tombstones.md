# A recovery revived a database that was deleted before the first store

**Found by** an independent tester (a model).

**How it showed.** A cluster without a store deleted a database while a node was down, and then got a store. `range recover` from that node served the database.

**Cause.** A deletion without a store left no obligation to upload a tombstone, and the search for missing tombstones skipped records that named no store.

**Fix.** The search lists those too, unless their upload is pending. That includes the records of earlier releases.

**Cost.** The first store gets two objects for each earlier deletion, and `restorable_through` is null until then.

**Tests.** `TestFirstStoreGetsTheTombstonesOfEarlierDeletions`, test/bugs/backup/recovery_revives_database_deleted_before_first_store.
