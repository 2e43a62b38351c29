# A restore does not report a missing object

**Found by** a review (a model) of the operator's tools, on real processes.

**How it showed.** The store lost the objects of one upload that was not the newest. `backup restore` exited with 0, and lacked one database and the last row of another.

**Cause.** The objects were the only record of what had been uploaded. A chain that has lost its end, or a database that has lost all objects, looks like a right backup.

**Fix.** [A manifest](../backup-manifests.md) lists every extent, and its own segments have sequence numbers. The restore names what is missing, and exits with 1. `backup verify` and a background check make the cluster upload the affected databases again.

**Tests.** `TestRestoreIsWholeOrReportsAnyMissingObject`, `TestAnyDamagedObjectIsHarmlessOrReported`, and in test/bugs/backup: missing_object_is_not_reported and damaged_object_is_not_repaired.
