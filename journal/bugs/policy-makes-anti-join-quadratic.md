# A policy makes an anti-join quadratic

**Found by** an independent tester (a model).

**How it shows.** Under a policy, an anti-join on an expression takes time quadratic in the rows, and does not end within the timeout.

**Cause,** as read in the code. `Expr.IsLeakproof` in `internal/sql/plan/leakproof.go` rejects a cast or an arithmetic over any column, also one of the outer row, so `planSource` in
`internal/sql/planner/security.go` leaves the join condition in a Filter above the inner scan. The cost of a rescan in `internal/sql/planner/join.go` (`isRescan`) applies only to a bare
`plan.Scan`, so the planner chooses a nested loop that scans all inner rows for each outer row.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/roles/policy_makes_anti_join_quadratic.
