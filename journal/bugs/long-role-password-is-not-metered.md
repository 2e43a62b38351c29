# A long role password is not metered

**Found by** an independent tester (a model).

**How it shows.** CREATE ROLE with a long PASSWORD runs outside the budget, the scheduler, `statement_timeout` and the memory accounts.

**Cause,** as read in the code. `executor.setPassword` (`internal/sql/ddl/role_password.go`) charges a constant, and pauses the meter around `tenant.MakeRoleVerifier`, which normalizes a
password of any length. The watchdog does not inspect a paused meter.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/long_role_password_is_not_metered.
