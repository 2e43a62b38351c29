# A row that failed the filter stayed locked

**Found by** an independent tester (a model) of SQL.

**How it showed.** After `UPDATE ... WHERE id = 1 AND state = 'running'` had matched nothing, `SKIP LOCKED` omitted the row. `DELETE` and `FOR UPDATE` did the same.

**Cause.** A lookup by key locks the row before the other conditions are tested, which saves a round trip.

**Fix.** The scan reports each row that it rejects. If every locking read of a row was rejected, the end of the statement leaves it only a read lock. Reading first and
locking second would have cost every matching update a round trip. A sibling in the other direction: `FOR UPDATE` of a row that the block had written took no lock, and so
did not exclude `FOR KEY SHARE`.

**Cost.** One round trip for a statement of a block that rejects a row.

**Tests.** `TestBlockLocksOnlyTheRowsThatPassItsFilter`, `TestForUpdateOfAWrittenRowExcludesKeyShare`, and test/bugs/sql/unmatched-update-keeps-row-lock.
