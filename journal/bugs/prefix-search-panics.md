# A search for a prefix panicked

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** `to_tsquery('acme & shoe & run:*')` on a GIN index gave `XX000` if `acme` was rare and the other terms were common.

**Cause.** An intersection dropped the common word by setting its operand to nil. Its early return for the incomplete prefix skipped the removal of that element.

**Fix.** The removal is deferred, so it covers every return.

**Tests.** `TestSQL/query/prefix_search` and `sql/prefix_search_panics`.
