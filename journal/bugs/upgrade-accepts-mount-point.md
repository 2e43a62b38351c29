# An upgrade accepts an empty mount point as its store

**Found by** reading the code, and reproduced by an independent tester (a model).

**How it showed.** Three of six storage nodes had run 808e25a9 without `--backup-url`. After the upgrade, the store's volume was not mounted, and one of them led the system range.
A snapshot got 201 on the empty mount point, whose files a later mount would hide.

**Cause.** Only the system range's leader checks the directory, against its own node record and replicas. With neither a recorded path nor an uploaded replica, it initializes a new store there.

**Fix.** None yet.

**Tests.** test/bugs/backup/upgrade_accepts_mount_point is an expected failure.
