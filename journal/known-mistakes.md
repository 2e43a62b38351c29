# Known mistakes of multi-tenant databases

Other systems have published mistakes in placement, admission and schema handling. Each was checked against the code by
reading it; a row names a test where one covers the rule. Those in replication and the engine are in
[replica-store.md](replica-store.md#known-mistakes-of-other-systems).

| Mistake | What the code does | Test |
| --- | --- | --- |
| State per idle database | A storage node evicts a database after one idle maintenance period. A query node keeps at most 128 MiB of them, for 10 minutes. No metric has a database label. | None; memory per idle database is not measured |
| A split inside a small database | `listSplitKeys` isolates a database before it divides it. Load alone never divides one. | `TestRangeHoldsWholeDatabasesOrPartOfOne` |
| Neighbors are unprotected until a split | The bucket is checked before evaluation, and `waitForCapacityLocked` bounds a database's bytes in flight before a proposal. | `TestRunawaysAreContained` covers the bucket |
| Split decisions ignore writes, or follow one hot key | Load is the cost of all storage work, per database and never per key. | `TestHotTenantIsIsolatedMovedAndPackedAgain`, `TestLoadThatIsBriefSmallOrEvenIsolatesNothing` |
| One schema version or DDL queue for all | The version is in each database's header. | None; [scale.md](../docs/scale.md) measures concurrent migrations |
| A cached schema or existence is trusted | The home leader compares the incarnation and the schema version of requests. | `TestSchemaChangeRejectsOldPlans`, `TestDeletionIsFinal` |
| Metadata lookups assume warm caches | A database's keys follow from its name, and a query node follows the whole range map. | `TestDataPathServesWhileSystemRangeIsDown` |
| Quotas without fair queuing, or the reverse | Both exist. | `TestBucketHoldsConsumptionToBudget`, `TestSchedulerSharesTimeNotTaskCount` |
| A late refill throttles a tenant under budget | There is one bucket, which computes its refill from the clock at each request. Query nodes hold no tokens. | `TestBucketHoldsConsumptionToBudget` |
| Scans without batches, incremental charges or memory limits | Replies are bounded, and the meter runs in every loop. | `TestEveryLoopIsCancellable`, `TestEveryBufferIsCharged`, `TestEveryKindOfWorkExhaustsBudget` |
