# A row lock revealed a hidden row

**Found by** an independent tester (a model) of roles and policies.

**How it showed.** While another session held a row that a policy hides, a role's `FOR UPDATE NOWAIT` on its key got `55P03`, and its `UPDATE` waited.

**Cause.** A lookup by key locked its row in storage, before the query node applied the filter.

**Fix.** Under a policy, a barrier view or `NOWAIT`, a lookup with a filter locks only the row that has passed it.

**Cost.** One more round trip for such a statement, and a restart if the row changes between the two. In one 4 s run of 16 clients on one row under a policy, autocommit
updates fell from 7,555 to 2,977, and blocks with one update from 3,003 to 2,728, without an error.

**Tests.** `TestSQL/access/hidden_row_locks` and `roles/row_lock_reveals_hidden_row`.

## Open

The read lock of a block waits for an uncommitted write that may change its result, also of a hidden row. Serializability needs that wait.

A block's read also waits for another block's update lock with the same filter, because storage cannot test a policy. If both run under a policy, a `FOR UPDATE` of a hidden row
therefore delays an `UPDATE` of its key by up to 5 s, which reveals the row. `roles/block_waits_for_hidden_row_lock` is an expected failure. No fix was tried: without update
locks, blocks that read and then write a visible row would deadlock.
