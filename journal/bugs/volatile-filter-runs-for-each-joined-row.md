# A volatile condition ran for each joined row

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** `FROM purchase p LEFT JOIN item i ON ... WHERE claim_purchase(p.id)` returned only the first item of each purchase.

**Cause.** The planner put every volatile condition above the whole join.

**Fix.** As in PostgreSQL, the condition applies once the tables that it reads are joined, also inside a plain view or subquery. An inner join then does not start with an
unfiltered table, which would repeat the condition for each of its rows.

**Cost.** The condition also runs for rows that a later join discards, as in PostgreSQL.

**Tests.** `TestSQL/dml/stateful_calls` and `sql/volatile_filter_runs_for_each_joined_row`.
