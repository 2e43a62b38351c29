# The backup of a database named `tmp` is never repaired

**Found by** an independent tester (a model).

**How it shows.** In a directory store, the damaged backup of a database named `tmp` is never repaired, so that database is lost with the cluster.

**Cause.** `Store.makeRepairKey` in `internal/backup/repair.go` names the request `repairs/database.tmp`. `directoryBucket.visitKeys` in
`internal/backup/directory_bucket.go` hides every file that ends with `temporarySuffix`, ".tmp".

**Fix.** A temporary file is recognized by its whole suffix, which has a hexadecimal nonce before ".tmp". The name of a database has no dot, so no key matches.

**Tests.** `TestRepairRequestOfADatabaseNamedTmpIsListed`, test/bugs/backup/database_named_tmp_is_never_repaired.
