# Slow logins escape the budget

**Found by** an independent tester (a model).

**How it shows.** The logins of a throttled database take all of a query node's processors, and delay a neighbor's statements.

**Cause,** as read in the code. `settings.Values.With` (`internal/sql/settings/values.go`) copies the whole map for each assignment, so `Session.makeLoginSettings`
(`internal/sql/login_role.go`) is quadratic. It takes no step or slot, and runs before `delayThrottledLogin`, which allows 20 logins per second of any cost.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/slow_logins_escape_budget.
