# A row lock revealed a hidden row

**Found by** an independent tester (a model) of roles and policies.

**How it showed.** While another session held a row that a policy hides, a role's `FOR UPDATE NOWAIT` on its key got `55P03`, and its `UPDATE` waited.

**Cause.** A lookup by key locked its row in storage, before the query node applied the filter.

**Fix.** Under a policy, a barrier view or `NOWAIT`, a lookup with a filter locks only the row that has passed it.

**Cost.** One more round trip for such a statement, and a restart if the row changes between the two. In one 4 s run of 16 clients on one row under a policy, autocommit
updates fell from 7,555 to 2,977, and blocks with one update from 3,003 to 2,728, without an error.

**Tests.** `TestSQL/access/hidden_row_locks` and `roles/row_lock_reveals_hidden_row`.

## Update locks

**How it showed.** A `FOR UPDATE` of a hidden row delayed a block's `UPDATE` of its key by up to 5 s.

**Cause.** A read that may precede a write takes an update lock, which waits for every row lock of its key, whatever its filter.

**Fix.** If another transaction has locked the row, storage first tests it against the filter. A rejected row gets a plain read lock.

**Rejected.** Without that wait for visible rows, two blocks that each run `SELECT ... FOR UPDATE` and then `UPDATE` under different policies would deadlock.

**Cost.** One more read of a row that another transaction has locked.

**Tests.** `TestBlockDoesNotWaitForTheLockOfAHiddenRow` and `roles/block_waits_for_hidden_row_lock`.

## Open

The wait remains under a policy that storage cannot test, and in a split database, whose home range locks a row before its range reads it. Reading it first would cost every lookup under a policy
a round trip. `roles/split_block_waits_for_hidden_row_lock` is an expected failure.
