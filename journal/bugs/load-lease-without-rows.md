# A restore lost its lease while it read past a dropped table

**Found by** an independent tester (a model) of the backup. Every restore of a database failed with 409 if its base image had a dropped table
that took over 30 s to read.

**Cause.** Only the sending of a chunk renewed the load's lease, and dropped keys yield no row.

**Fix.** A load renews its lease every second for as long as its request runs. The store's timeouts end a load whose source is silent.

**Tests.** `TestLoadKeepsItsLeaseWhileItsStateYieldsNoRow`, test/bugs/backup/dropped_table_aborts_restore.
