# A volatile condition ran for each joined row

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** `FROM purchase p LEFT JOIN item i ON ... WHERE claim_purchase(p.id)` returned only the first item of each purchase.

**Cause.** The planner put every volatile condition above the whole join.

**Fix.** The rows are numbered once the tables that the condition reads are joined. The condition runs after the inner joins that follow, once for each number, and before any outer
or lateral join, also inside a plain view or subquery. A join does not start with an unfiltered input that is as large as the condition's table, which would repeat the condition.

**Rejected.** Running the condition before the inner joins too. A tester (a model) showed that a join of 5,000 jobs with two keys then claimed all 5,000.

**Cost.** The condition also runs for rows that a filter on a later outer join discards, as in PostgreSQL.

**Tests.** `TestSQL/dml/stateful_calls`, `sql/volatile_filter_scans_whole_table` and `sql/volatile_filter_runs_for_each_joined_row`.
