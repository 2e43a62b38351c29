# The documented copy to another store omitted the tombstones

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `b8828e1` deleted a database. After the upgrade and a change of the store, the operator copied what docs/backup.md named, and `backup restore` returned the database.

**Cause.** The procedure named only `recent/` and `archives/`. A cluster uploads its tombstones to a new store, but storage format 2 kept no record of a finished deletion.

**Fix.** The procedure copies the tombstones first, and the records of rollbacks and reviews. The error that asks for the copy refers to it. The cluster cannot
replace this step, because only the former store knows those deletions.

**Cost.** None. [A later fix](copied-objects-mix-discarded-history.md) covers a copy that omits the tombstones.

**Test.** test/bugs/backup/store_change_revives_database_deleted_before_upgrade. The tester's version had the old list built in; this one reads the list from the manual.
