# A copy of the store changed the time of each deletion

**Found by** an independent tester (a model) of the operator's tools. A drill deleted its copy of a database, and production wrote to the original afterwards. From a copy of the store, `backup restore` omitted that
database and exited with 0. From the original store it failed and asked for a decision.

**Cause.** A tombstone's time was its object's modification time, which `cp -r` and `aws s3 sync` set anew.

**Fix.** An empty object `deletion-times/NAME.ID.CLUSTER.TIME` precedes each new tombstone. A time in the tombstone's own name would need a listing to find it, and one in its content a request for each at every restore.

**Cost.** Two more requests and one more permanent object per deletion.

**Limit.** A tombstone of storage format 2 has only its modification time.

**Tests.** `TestDeletedNameCoversADatabaseThatARecoveryHasLost`, test/bugs/backup/copied_store_omits_live_database.
