# A locking input of a join kept the rows that its statement had changed

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `MERGE INTO t USING (SELECT id FROM t ORDER BY id FOR UPDATE) s ON t.id = s.id + 1` updated five of six rows, and PostgreSQL three.
A `LATERAL` query with `LIMIT 1 FOR UPDATE` returned a row that the statement had already updated.

**Cause.** Such an input [had no filter](locking-query-returns-own-writes.md), because PostgreSQL's result depends on its plan. It skips those rows where it streams the input, which
its default plans did here, and returns them under a merge join.

**Fix.** A lateral input gives `0A000` at a row that the statement has changed, and the batches above it have one row. Skipping the row was rejected: it would silently drop updates
that b8828e1 and some plans of PostgreSQL make. Refusing at planning was rejected, because most such statements never change a later row.

**Failed attempt.** The first version guarded every locking input, except one that is joined to the target by a unique key. A tester (a model) showed that job queues then broke. An input that
returns a parent once for each child got `0A000`, although no plan of PostgreSQL gives another result. An update of 5,000 rows for one locked row ran 12 times slower, and got `53400` on the default budget.

**Regressions,** from an independent tester (a model) of the clients. The exemption accepted a key equality between any two aliases of the table, so another lateral input silently kept its changed rows.
The planner now traces each key column from the locked table to the target, through equalities, subqueries and outer columns. A limit or an aggregate stops that, unless an outer column fixes the key.
A job queue that also joined its target to the queue got `0A000`, because the lateral input ran again for each job. The target is now joined after that input, unless it has a filter that the input does not repeat.
Another tester (a model) showed why: without that exception, an update of two jobs locked the first job of each of 10,000 queues. With such a filter, the `0A000` remains if it selects two jobs of one queue.

**Documented difference.** An input that is not lateral still returns the changed rows. That is the result of PostgreSQL's merge join, as `TestSQL/query/locking_join_input` records, but not always that of its default plan.

**Different values.** `priority > 5` on the target counted as repeated by `priority > 0` in the input, which then ran, and locked, for every outer row (test/bugs/sql/lateral_lock_ignores_selective_filter).
The constants must now be equal, and the literals of such a statement's `WHERE` no longer become parameters. It is planned for each set of them, and unequal ones have the `0A000` of any other filter.
A tester (a model) showed that this refused a reordered `IN` list, `'1'` for `1`, and a weaker bound on the target. A filter that the input's implies now counts as repeated too (test/bugs/sql/lateral_claim_with_implied_filter_gives_0A000).

**Open.** A client's parameter still matches any value, because one plan serves all (test/bugs/sql/lateral_lock_ignores_selective_parameter). Requiring equal operands would refuse the more common claim that binds `state = $1` and `state = $2` to one value.

**Cost.** A join with a lateral locking input runs row by row if the statement updates that table or calls a user's volatile function. The tester measured about 10 times the duration for
a lateral lock for each queue. An input that is joined to the same row of the target needs no guard. The `0A000` also reaches some statements whose data gives one result in every plan,
such as two workers of one queue whose `LIMIT` exceeds its jobs.

**Tests.** `TestLateralLockingInputNeverReturnsRowThatItsStatementHasChanged`, `TestSQL/query/locking_join_input`, test/bugs/sql/lateral_lock_beside_key_join, lateral_lock_of_job_queue_is_refused and lateral_lock_ignores_target_filter,
and locking_join_input_keeps_changed_rows. An independent reviewer (a model) got its result from PostgreSQL 17 with `enable_hashjoin` and `enable_nestloop` off.
