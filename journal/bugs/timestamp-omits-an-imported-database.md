# `--timestamp` silently omitted a database that was imported later

**Found by** an independent tester (a model) of the operator's tools. The source had been filled by `backup restore`, and the timestamp preceded the import of one database. The command omitted it and exited with 0.

**Cause.** A chain that starts after the timestamp counted as a later creation. An import without snapshots starts the same way.

**Fix.** A database whose ID is not its first incarnation in the source was imported, and is listed as failed.

**Tests.** `TestRecoveryListsADatabaseThatWasImportedAfterItsTime`, test/bugs/backup/timestamp_restore_omits_imported_database.
