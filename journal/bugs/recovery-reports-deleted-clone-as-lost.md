# A recovery reported a deleted clone as lost

**Found by** an independent tester (a model).

**How it showed.** After short-lived clones and the loss of five of six nodes, `range recover` sometimes named a deleted clone as lost, and exited with 1.

**Cause.** The clone's range bounds outlasted it. Its deletion counted only if the manifest had the database, but one that is deleted before its first upload has only a tombstone.

**Fix.** `VisitSavedDatabases` also visits the names that have only this cluster's tombstones.

**Tests.** `TestDatabaseWithOnlyATombstoneIsVisitedAsDeleted`, test/bugs/backup/recovery_reports_deleted_clone_as_lost.
