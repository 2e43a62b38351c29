# A clone's owner shadowed a role of its source

**Found by** an independent tester (a model).

**How it showed.** A clone named `preview` of a database with the role `preview` had two roles of that name. `SET ROLE preview` kept the owner's privileges, and skipped the role's policies.

**Cause.** The owner is named after the database and has no record, and a clone copied the catalog without comparing the names.

**Fix.** The copy fails with 400 at a role record with the name of the clone's owner or operator login. It decodes no other record.

**Tests.** `TestCloneCannotShadowARoleOfItsSource`, and test/bugs/backup/clone_name_shadows_role.
