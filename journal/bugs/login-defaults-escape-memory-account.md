# Login defaults escape the memory account

**Found by** an independent tester (a model).

**How it shows.** The default settings of idle sessions exceed their databases' memory limits, and take a query node past its `--memory`.

**Cause,** as read in the code. `Session.makeLoginSettings` (`internal/sql/login_role.go`) clones the defaults for each login, and only a SET is checked against the account
(`SessionState.checkStateGrowth`). `Session.chargeIdleMemory` (`internal/sql/memory.go`) then charges them with `ReserveAllocated`, which cannot fail and starts no reclaiming.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/login_defaults_escape_memory_account.
