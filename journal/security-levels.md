# Filters and security levels

**Problem.** `security_barrier` was accepted and never read. `SELECT id FROM mine WHERE body::int > 0` reported the text of a hidden row in its error,
because the planner moved the cast into the scan, below the view's semi-join. Updates and deletes merged the view's condition with the statement's. Row-level security needs the same ordering.

**Options.** None was timed.

| Option | Why not |
| --- | --- |
| Push no filter into a barrier view | `WHERE id = $1` would scan, and in a block lock, the whole table. |
| Test in `pushFilters` | It covers reads only. A write through a view has no subquery. |
| Guard each term as `CASE WHEN visible THEN term END` | The condition is evaluated twice, and a join can still pass hidden values to another table's filters. |
| A level on each term, as in PostgreSQL | Every rule that reorders, derives or factors terms must preserve it. |
| Conditions on the source (chosen) | |

**Design.** Every filter and join condition reaches a FROM item through `planSource`. A source has `IsSecurityBarrier`, or `SecurityConditions` in the order of their levels.
The lowest level and all leakproof terms go to the scan, where they can become index bounds or storage filters. The rest of each level is a separate `Filter` above it.
A source therefore yields only visible rows, and the join planner needs no rule. A policy will be one more entry of `SecurityConditions`.

`Expr.IsLeakproof` is an allowlist: Boolean operators, null tests, comparisons of scalars, relabeling and integer widening, and anything that reads no column and is not volatile.

**Cost.** In a write through a barrier view, a subquery in the view's condition is a subplan and not a semi-join. `LIKE` and expression indexes do not bound a scan through a barrier.

**Surprise.** PostgreSQL 17 raised `22012` for `1 / (id - 2) > 0` on a hidden row of a barrier view that is a `UNION ALL`. It also leaked in an `UPDATE` through a barrier view without a condition of its own. baltradb does neither, so the recorded test omits both.

**Other options.** Of the `WITH` options, only `check_option` and `security_barrier` affect results. `security_invoker` and `SECURITY DEFINER` cannot while one role owns everything. Values of the two `security_` options are now validated.

**Tests.** `TestSQL/query/security_barrier`.
