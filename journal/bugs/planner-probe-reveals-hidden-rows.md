# A probe of a join revealed hidden rows

**Found by** an independent tester (a model) of roles and policies.

**How it showed.** A role joined a protected table by a key that is slow for one value of a digit. The durations of 120 `EXPLAIN` statements gave another user's PIN.

**Cause.** The probe computed the inner keys from the first outer rows, also from those that a policy hides.

**Fix.** A join whose outer table has policies is not probed.

**Rejected.** Allowing leakproof keys. The number of their matches in the role's own table chooses the plan, which `EXPLAIN` shows.

**Cost.** Such a join is planned with the average number of rows per key.

**Tests.** `TestProbeReadsNoHiddenJoinKey` and `roles/planner_probe_reveals_hidden_rows`.
