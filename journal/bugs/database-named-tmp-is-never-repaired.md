# The backup of a database named `tmp` is never repaired

**Found by** an independent tester (a model).

**How it shows.** In a directory store, the damaged backup of a database named `tmp` is never repaired, so that database is lost with the cluster.

**Cause,** as read in the code. `Store.makeRepairKey` in `internal/backup/repair.go` names the request `repairs/database.tmp`. `directoryBucket.visitKeys` in
`internal/backup/directory_bucket.go` hides every file that ends with `temporarySuffix`, ".tmp".

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/database_named_tmp_is_never_repaired.
