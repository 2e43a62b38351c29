# Cached plans retain replaced tables

**Found by** an independent tester (a model).

**How it shows.** Cached plans keep the table definitions of replaced schemas, and take a query node past its `--memory`.

**Cause,** as read in the code. `plan.Statement.GetMemorySize` (`internal/sql/plan/statement.go`) omits the catalog objects that a plan refers to, and `Compiler.loadPlan`
(`internal/sql/compiler/plan.go`) keeps the plans of a replaced catalog until the quota evicts them.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/cached_plans_retain_replaced_tables.
