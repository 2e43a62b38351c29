# A dropped column kept its privileges

**Found by** an independent tester (a model).

**How it showed.** `DROP ROLE` gave `2BP01` for a grant on a dropped column, which no catalog showed and no `REVOKE` reached.

**Cause.** `DROP COLUMN` kept the column's list in the table's record.

**Fix.** `DROP COLUMN` removes it. The decoding of a table does too, for the records that 063643c6 has stored.

**Test.** sqltest's access/revocation, and test/bugs/roles/dropped_column_grant_blocks_drop_role.
