# The objects of an interrupted step misled a later restore

**Found by** independent testers (models) of the backup. A cluster that was lost between two objects of one export could not restore that database. After an interrupted
`backup restore` from another source, a later one gave a snapshot the rows of a different snapshot.

**Cause.** A restore without the cluster trusts every object. Large changes reached their archive before their small base image reached the shared object. Each attempt of an
import numbered its snapshots from 1.

**Fix.** A small base image goes to the archive of the changes that follow it. An imported snapshot and its extents carry the nonce of their attempt. Among the extents of
format 2, which have none, the newest counts, since no attempt follows a successful one.

**Tests.** `TestChangesReachTheStoreOnlyWithTheirBaseImage`, `TestInterruptedImportLeavesSnapshotsUnchanged`, test/bugs/backup/crash_between_objects_fails_restore,
test/bugs/backup/interrupted_restore_swaps_snapshot.
