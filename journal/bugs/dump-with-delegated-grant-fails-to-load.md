# A dump with a delegated grant fails to load

**Found by** an independent tester (a model).

**How it showed.** A dump does not load if a role other than an object's owner has granted a privilege.

**Cause.** `assignSessionUser` in `internal/sql/command/role.go` accepts only the user who has logged in, also from the database's owner.

**Fix.** The database's owner can `SET SESSION AUTHORIZATION` to a role that it could `SET ROLE` to, which gives it no new privilege. That changes `session_user` and the roles that `SET ROLE` accepts. Treating it as `SET ROLE` was rejected, because `RESET ROLE` would then return to the owner.

**Tests.** `TestOwnerSetsTheSessionAuthorization`, test/bugs/roles/dump_with_delegated_grant_fails_to_load.
