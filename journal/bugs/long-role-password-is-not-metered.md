# A long role password is not metered

**Found by** an independent tester (a model).

**How it showed.** CREATE ROLE with a long PASSWORD runs outside the budget, the scheduler, `statement_timeout` and the memory accounts.

**Cause.** `executor.setPassword` (`internal/sql/ddl/role_password.go`) charges a constant, and pauses the meter around `tenant.MakeRoleVerifier`, which normalizes a
password of any length. The watchdog does not inspect a paused meter.

**Fix.** A role's password has at most 8 KiB, and is charged by its length. A longer one gives `54000`. A longer cleartext password of a login is wrong without being normalized.

**Cost.** PostgreSQL accepts longer passwords. A role that already has one can log in only with SCRAM.

**Tests.** `TestLongRolePasswordIsRefused` and test/bugs/containment/long_role_password_is_not_metered.
