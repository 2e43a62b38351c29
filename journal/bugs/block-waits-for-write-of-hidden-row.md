# A block waits for the write of a hidden row

**Found by** a model, while it fixed the row locks of hidden rows.

**How it shows.** A block's read of a row that a policy hides waits for that row's uncommitted write, or gets `55P03` under `NOWAIT` or `lock_timeout`. That reveals the row. PostgreSQL 17
returns no row at once, also at `SERIALIZABLE`.

**Cause.** The read's lock has the policy's filter, as far as storage can test it. But an update by key holds only a tentative write lock, without values, until its block's next request.
That conflicts with every filter. The read then also [waited for the row lock](row-lock-reveals-hidden-row.md#update-locks).

**Fix.** An update of a table with row security sends its old and new values by the end of its statement.

**Cost.** One more round trip for such an update in a block, if it locks at most 8 rows and has no other lock or condition to send.

**Tests.** `TestBlockWaitsForAWriteOnlyIfItsPolicyShowsTheRow` and test/bugs/roles/block_waits_for_write_of_hidden_row.

## Functions and subqueries

The usual policies, `author = uid()` and `team_id IN (SELECT ...)`, had no filter in their lock at all, so every write of the table made a block's scan wait.

**Fix.** Before its first read, a scan of a statement with policies evaluates each stable call without columns, and each uncorrelated subquery of a policy. Storage tests the values, and the scan's filter reuses the results.

| Risk of an early evaluation | Guard |
| --- | --- |
| A `STABLE` routine has an effect, as generators of IDs do | The call ends before the effect, and storage gets no test. |
| It fails, although no row needs it | The error is left to the filter. A subquery keeps its error, since it cannot run again from an interrupted state. |
| A failed subquery leaves a shared common table half computed | Only the subqueries of policies run early. They see no common table of the statement. |
| Another condition guards a call that never returns | Doing this for every statement hung `TestSQL/plpgsql/constant_calls`, so only those with policies do. |
| The routine reads the policy's own table, and an earlier condition ends the recursion | A scan evaluates nothing early below another statement with policies on the same table (`isReentered`). An independent tester (a model) found this: each read took 0.2 s to reach `54001`, and never returned if the policy had two such calls. |
| A conflict or a resource error is dropped | Those end the statement. |

**Tests.** `TestStorageTestsTheFunctionOrSubqueryOfAPolicy`, `TestEarlyEvaluationOfAPolicyChangesNoOutcome`, `TestPolicyCallsARoutineThatReadsItsOwnTable`,
test/bugs/roles/block_waits_for_row_behind_policy_subquery and sql/policy_routine_that_reads_its_table_never_returns.

## Open

The read still waits while the updating statement runs, for a changed index entry, and under a policy that storage cannot test, such as one with a correlated subquery, a subquery of 64 or more values, or a function of a column.
Only the reader's query node can evaluate that policy, and it would need the other transaction's uncommitted row. Reading past the write would make the writer's commit wait for the reader, which
lets any role delay the owner. Neither was built. The expected failure is test/bugs/roles/block_waits_for_row_behind_correlated_policy.

An independent tester (a model) found that it also waits where the write lock lacks the policy's value: that value exceeds 64 bytes, the row's shorter values exceed 1 KiB, or a statement such as
`ON CONFLICT DO NOTHING` has locked the row without writing it, and so keeps its tentative lock. The limits bound the lock table's memory, and raising them only moves the boundary. No fix was built.
The expected failure is test/bugs/roles/block_waits_for_write_of_wide_hidden_row.
