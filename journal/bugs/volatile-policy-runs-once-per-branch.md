# A volatile policy ran once for each branch, or twice for each row

**Found by** an independent tester (a model). The new generator found the second cause.

**How it showed.** With the policies `author_id = 1000` and `is_odd_call()`, a table of 1,000 rows gave 1,001, none, or all in place of 4.

**Cause.** `planFrom` keeps the volatile terms of `WHERE` above the scan, so the rules that choose scans never tested for volatility. A policy reaches those rules by another route.
`planOptionalFilter` made two one-time filters of the call, and `planScanUnion` repeated it in each later branch.

Separately, `FOR UPDATE` and a write that reads its rows applied a `FOR ALL` policy once for `SELECT` and once for the command. PostgreSQL removes the duplicate.

**Fix.** `planTable`, which every route passes, keeps volatile filters above the scans. A test in each rule was rejected, because the next rule would lack it. The binder drops a policy condition that equals an earlier one.

| Other rewrite that moves or copies an expression | Guard that it has |
| --- | --- |
| Index bounds, search operands and probes | A volatile value is no bound. |
| Factoring of `OR`, propagation of equalities, join keys | They skip volatile terms. |
| Filters and orders that enter a subquery, a set operation or a grouping | A volatile filter enters only a query with one row for each input row, and a volatile target is never substituted. |
| Semi joins, join removal, inlined common tables, `min` and `max` by index | They test `Query.IsVolatile`, which a policy sets. |

**Limits.** How often the policy of a join's inner table runs depends on the plan, as in PostgreSQL. A shared policy with a subquery still runs twice, since two bindings of a subquery are never equal.

**Tests.** `TestGeneratedVolatileConditions`, whose eight seeds all failed before the fix, `TestSQL/access/volatile_policies` and test/bugs/sql/volatile_policy_runs_once_for_each_branch.
