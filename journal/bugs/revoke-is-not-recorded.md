# A revocation was accepted and not recorded

**Found by** an independent tester (a model). After `REVOKE EXECUTE ON FUNCTION ... FROM PUBLIC`, `proacl` stayed NULL, so a dump that was loaded into PostgreSQL let every role call a
`SECURITY DEFINER` function. `ALTER DEFAULT PRIVILEGES` ignored its role, its schemas and its action.

**Cause.** With one role, no privilege but a schema's could change a statement's result, so none was stored. That overlooked the readers of the catalog.

**Fix.** [Access control lists](../privileges.md) for every kind of object, for columns and for defaults. Siblings: invalid privilege names, missing columns, indexes, `GRANTED BY` and grant options for `PUBLIC` were all accepted.

**Tests.** `sqltest/testdata/ddl/access_lists`; test/bugs/sql/{revoke-is-recorded,default-privileges-role}.
