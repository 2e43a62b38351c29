# `backup restore` omitted the snapshot of a restore in place

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A database of 540daa6 whose first change after the upgrade was a restore in place lacked its snapshot `before restore` after
`backup restore`, which did not list it as lost.

**Cause.** A base image at the cursor 0 was taken for that of a new database, which has no snapshots to record. A database of format 1 keeps that cursor until its first change.

**Fix.** Only an image of the database's first incarnation omits the snapshots.

**Cost.** None.

**Test.** test/bugs/backup/fleet_restore_omits_replaced_snapshot.
