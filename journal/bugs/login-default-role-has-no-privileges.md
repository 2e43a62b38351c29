# A role login that started in another role had no privileges

**Found by** an independent tester (a model) of roles.

**How it showed.** After `ALTER ROLE app SET role = member`, or with `-c role=member`, every statement of the login `app` gave `42501`, unless the database's owner could also set that role.

**Cause.** A session is initialized as the owner's. It cached the refusal of the role for the owner, and kept that after it had received its login role.

**Fix.** `SetSessionRole` clears the cache.

**Tests.** `TestLoginStartsInARoleThatTheOwnerCannotSet`, test/bugs/roles/login_default_role_has_no_privileges.
