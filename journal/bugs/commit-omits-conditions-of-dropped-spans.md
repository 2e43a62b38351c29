# A commit omitted the conditions of dropped spans

**Found by** independent testers (models) of transactions and of the history check.

**How it showed.** A migration inserted a row and then rewrote or truncated the table. Another connection inserted the same key, or deleted the
parent, in between. Both committed: the acknowledged row was replaced, or the child had no parent. An interactive bulk load lost a row in the
same way after a failover, and after waiting for another block's commit.

**Cause.**

1. `iterateMutations` left out the keys of dropped spans together with their conditions. The commit made up only for those that were still pending.
2. A bulk load locks its index and then looks for stored keys. The grant of a write lock did not wait for commits that were proposed and not yet applied.
3. Outside home, that look used the range's own applied version, which lacks a decided commit whose intents are not resolved.
4. A sibling: the inserts into a span that was found empty were not recorded, and a widened record could precede the savepoint. So after a
   rollback, nothing validated the absence that the client had learned.

**Fix.** A key in a dropped span is sent as a condition without a write. The grant of a span's write lock follows the earlier commits in it. The
look uses a version of home. Empty spans are recorded as verified conditions, and a rollback keeps every span that may stand for one of its own.

**Cost.** A transaction that loads rows and rewrites the table pays one more read per row at its commit. A load of over 4,096 rows outside a block needs one more
request per index.

**Tests.** `TestCommitVerifiesConditionsInDroppedSpans`, `TestRolledBackBulkLoadRemainsARead`, the script `conditions_and_proposals`, and
test/bugs/transactions/migration_script_loses_committed_row, bulk_insert_and_rewrite_lose_committed_row, bulk_insert_misses_duplicate_until_commit,
test/bugs/history/split_bulk_insert_misses_committed_duplicate and
test/bugs/transactions/rewrite_after_lock_loss_loses_row.
