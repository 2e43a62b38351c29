# A stored `regrole` constant failed in a clone

**Found by** an independent tester (a model) of operations.

**How it showed.** In a clone, a view or a default with the source's `'shop'::regrole` gave `42704`, and `pg_dump` failed.

**Cause.** A stored expression is SQL text, which names the role, and a clone's user is named after the clone.

**Fix.** In stored text, a role name other than the two built-in ones is the database's user, whose OID is the same in every database. This also repairs
the definitions of earlier releases. PostgreSQL refuses such a constant with `0A000`. That was not copied, because a dump of an existing definition could then not be restored.

**Test.** test/bugs/backup/clone_lacks_stored_role.
