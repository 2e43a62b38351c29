# A recovery of a split database revived a snapshot and a role's password

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `range recover` returned a deleted snapshot and a replaced password, and exited with 0, although the survivor had both changes.
Since `ALTER ROLE` [waits for its upload](recovery-undoes-change-of-access.md#changes-in-sql), that takes a deletion in the last seconds, or an outage of the store.

**Cause.** A split database returns to its backup. If its home range was not behind, `reconcileDatabase` took only the header from there.

**Fix.** It also omits the snapshots that home no longer lists, and gives each role home's password, as a restore in place does.

**Not changed.** A database that overlaps a corrupt block keeps the backup's snapshots and passwords, since the block may hide any of them.
Privileges and roles are part of the catalog, which must match the restored rows.

**Cost.** One more listing and one read of the catalog for each database with unsaved changes.

**Tests.** In test/bugs/operations, recover_of_split_database_undoes_revocations_of_store_outage and recover_of_split_database_revives_snapshot_and_password.
