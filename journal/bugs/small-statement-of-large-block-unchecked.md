# A small statement of a large block escaped the storage budget

**Found by** an independent tester (a model) of containment. Blocks that updated every row and then inserted a fortieth as many took a budget of 1 MiB to 2.8 MB.

**Cause.** A block is measured again only after it has grown by 1/32, which keeps measurements linear. The skipped statement still counted as checked, so the
commit had no limit.

**Fix.** Between measurements, the coordinator tracks the exact growth by each write. A statement passes only if that fits, and is otherwise measured in full.
Leaving the check to the commit was rejected, since `COMMIT` must not get `53400`.

**Cost.** Near its budget, a large block looks up each written key in its buffer, and a statement that replaces stored rows takes one more round trip.

**Tests.** `TestSmallStatementsOfALargeBlockObeyTheStorageBudget`, test/bugs/containment/storage_budget_unchecked_growth.
