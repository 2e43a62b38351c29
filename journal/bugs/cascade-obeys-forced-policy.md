# A cascade's trigger obeyed `FORCE ROW LEVEL SECURITY`

**Found by** an independent tester (a model).

**How it showed.** A `BEFORE` trigger of a cascade silently skipped hidden rows, so a reference count stayed 1 where PostgreSQL stores 0.

**Cause.** A referential action switched to the child's owner, but PostgreSQL also exempts owners from `FORCE` during it.

**Fix.** `Access.IgnoresForce` is set during the action. Plans and memoized calls depend on `Access`, so the exemption ends with the action, although PostgreSQL keeps it in a cached plan.

**Test.** `TestSQL/access/cascade_force`, test/bugs/roles/cascade_trigger_obeys_forced_policy.
