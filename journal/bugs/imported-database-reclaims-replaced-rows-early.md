# An imported database reclaimed its replaced rows early

**Found by** an independent tester (a model).

**How it showed.** A split database from `backup restore` lacked rows after `range recover --skip-restore` from a survivor that had missed a restore in place.

**Cause.** `awaitsHomeReplicas` compared an incarnation with the database's ID, which is a version of the source cluster.

**Fix.** It compares with the first incarnation in this cluster.

**Tests.** `TestReplacedRowsStayWhileAReplicaOfHomeIsDown`, test/bugs/backup/imported_database_loses_replaced_rows_early.
