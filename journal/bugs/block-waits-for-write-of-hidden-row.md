# A block waits for the write of a hidden row

**Found by** a model, while it fixed the row locks of hidden rows.

**How it shows.** A block's read of a row that a policy hides waits for that row's uncommitted write, or gets `55P03` under `NOWAIT` or `lock_timeout`. That reveals the row. PostgreSQL 17
returns no row at once, also at `SERIALIZABLE`.

**Cause.** The read's lock has the policy's filter, as far as storage can test it. But an update by key holds only a tentative write lock, without values, until its block's next request.
That conflicts with every filter. The read then also [waited for the row lock](row-lock-reveals-hidden-row.md#update-locks).

**Fix.** An update of a table with row security sends its old and new values by the end of its statement.

**Cost.** One more round trip for such an update in a block, if it locks at most 8 rows and has no other lock or condition to send.

**Tests.** `TestBlockWaitsForAWriteOnlyIfItsPolicyShowsTheRow` and test/bugs/roles/block_waits_for_write_of_hidden_row.

## Open

The read still waits while the updating statement runs, for a changed index entry, and under a policy that storage cannot test, such as one with a subquery or a user's function.
Only the reader's query node can evaluate that policy, and it would need the other transaction's uncommitted row. Reading past the write would make the writer's commit wait for the reader, which
lets any role delay the owner. Neither was built. The expected failure is test/bugs/roles/block_waits_for_row_behind_policy_subquery.

An independent tester (a model) found that it also waits where the write lock lacks the policy's value: that value exceeds 64 bytes, the row's shorter values exceed 1 KiB, or a statement such as
`ON CONFLICT DO NOTHING` has locked the row without writing it, and so keeps its tentative lock. The limits bound the lock table's memory, and raising them only moves the boundary. No fix was built.
The expected failure is test/bugs/roles/block_waits_for_write_of_wide_hidden_row.
