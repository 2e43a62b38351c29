# A recovery of a split database revived a snapshot and a role's password

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `range recover` returned a deleted snapshot and a replaced password, and exited with 0, although the survivor had both changes.
Since `ALTER ROLE` [waits for its upload](recovery-undoes-change-of-access.md#changes-in-sql), that takes a deletion in the last seconds, or an outage of the store.

**Cause.** A split database returns to its backup. If its home range was not behind, `reconcileDatabase` took only the header from there.

**Fix.** It also omits the snapshots that home no longer lists, and gives each role home's password.

**A regression.** The first fix paired the passwords with the backup's roles by name. Another tester (a model) renamed two roles during an outage of the store, and an unprivileged password then logged in
to a privileged role. The pairing now uses the key of the role's record. A role that home has dropped has no password, even if another role has taken its name.

**Two more,** from a third tester. A restore in place resets the counter of OIDs, so after an unsaved one the pairing is by name, as in that restore. A verifier that a restore has kept without its role stays under its name.
The cases are recover_after_unsaved_restore_gives_password_to_other_role and recover_drops_password_of_role_in_snapshot.

**Not changed.** A database that overlaps a corrupt block keeps the backup's snapshots and passwords, since the block may hide any of them.
Privileges and roles are part of the catalog, which must match the restored rows.

**Cost.** One more listing and up to two reads of the catalog for each database with unsaved changes.

**Tests.** `TestVerifiersFollowTheirRolesAcrossRenamings`, and in test/bugs/operations, recover_of_split_database_gives_password_to_other_role, recover_of_split_database_undoes_revocations_of_store_outage and recover_of_split_database_revives_snapshot_and_password.
