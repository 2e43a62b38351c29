# An upgrade exposed a revoked definer function

**Found by** an independent tester (a model).

**How it showed.** 808e25a9 acknowledged `REVOKE EXECUTE ... FROM PUBLIC` without storing it. After the upgrade, every new role could call that `SECURITY DEFINER` function.

**Cause.** A function without a stored list has the initial one, with `EXECUTE` for `PUBLIC`.

**Fix.** The revocation is lost, and the records of 808e25a9 and 063643c6 do not differ. New functions therefore get a tag, which 063643c6 keeps and ignores. The creation of a database's first role revokes `EXECUTE` from `PUBLIC` on each definer function that has neither that tag nor a list, with a warning. No role can depend on the privilege at that moment.

Withholding the privilege at decoding was rejected: it would break the policies of databases that already use roles. Those databases need the query in the changelog. The cost is one `GRANT` for a function that 063643c6 created in a database without roles.

**Test.** `TestFirstRoleCannotCallUpgradedDefiner` in test/e2e, and test/bugs/roles/upgrade_exposes_revoked_definer_function.
