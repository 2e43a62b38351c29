# A dump with a delegated grant fails to load

**Found by** an independent tester (a model).

**How it shows.** A dump does not load if a role other than an object's owner has granted a privilege.

**Cause,** as read in the code. `assignSessionUser` in `internal/sql/command/role.go` accepts only the user who has logged in, also from the database's owner.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/roles/dump_with_delegated_grant_fails_to_load.
