# A block waits for the write of a hidden row

**Found by** a model, while it fixed the row locks of hidden rows.

**How it shows.** A block's read of a row that a policy hides waits for that row's uncommitted write, or gets `55P03` under `NOWAIT` or `lock_timeout`. That reveals the row. PostgreSQL 17
returns no row at once, also at `SERIALIZABLE`.

**Cause,** as read in the code. A block's read takes its read lock in storage, before the query node applies the policy. The [fix for row locks](row-lock-reveals-hidden-row.md) kept that
wait, because the write may change the read's result.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/roles/block_waits_for_write_of_hidden_row.
