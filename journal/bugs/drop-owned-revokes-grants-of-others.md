# DROP OWNED revoked what other grantors had granted

**Found by** an independent tester (a model).

**How it showed.** A member of a group role ran `DROP OWNED BY` that role, and all members lost the privileges that the table's owner had granted.

**Cause.** `removeRoleReferences` deleted every item whose grantee was the role, without choosing a grantor.

**Fix.** `DROP OWNED` runs `REVOKE ALL ... CASCADE` as the current user, through the code of `REVOKE`. As in PostgreSQL, a grant of another grantor then still blocks `DROP ROLE`.

**Test.** sqltest's access/revocation, recorded from PostgreSQL, and test/bugs/roles/drop_owned_revokes_grants_of_others.
