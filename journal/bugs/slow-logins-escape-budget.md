# Slow logins escape the budget

**Found by** an independent tester (a model).

**How it showed.** The logins of a throttled database take all of a query node's processors, and delay a neighbor's statements.

**Cause.** `settings.Values.With` (`internal/sql/settings/values.go`) copies the whole map for each assignment, so `Session.makeLoginSettings`
(`internal/sql/login_role.go`) is quadratic. It takes no step or slot, and runs before `delayThrottledLogin`, which allows 20 logins per second of any cost.

**Fix.** A series of assignments copies the map once, so its time is linear. That covers a login's defaults and startup parameters, a function's `SET` clauses and forwarded settings.

**Tests.** `TestSeriesOfAssignmentsCopiesTheValuesOnce` and test/bugs/containment/slow_logins_escape_budget.
