# A policy made an anti-join quadratic

**Found by** an independent tester (a model).

**How it showed.** Under a policy, an anti-join on an expression of 20,000 rows did not end within 10 s. It took 30 ms as the owner.

**Cause.** A condition that is not leakproof stays in a filter above the inner scan. The planner recognized only a bare scan as one that repeats for each outer row, so it assumed that the first match ends it early.

**Fix.** The planner looks through filters and projections, and so hashes the inner rows, as PostgreSQL does. Treating an expression of the outer row as leakproof would allow an index lookup, but its errors could then reveal hidden rows.

**Test.** `TestPlans/policies`, test/bugs/roles/policy_makes_anti_join_quadratic.
