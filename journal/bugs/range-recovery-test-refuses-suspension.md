# `TestRangeRecovery` failed for documented outcomes

**Found by** an independent tester (a model), in 1 of 40 seeds.

**Cause.** The test's. A database of several ranges that has no upload yet is suspended, as docs/operations.md says, and the test required every database to answer.
Two other failures, at seed 26, were the test's too. A split database returns to its backup, which can be older than its surviving rows, and those stay in `NAME-unsaved-*`. That copy can hold parts of transactions, so its indexes can differ.

**Fix.** The test reads the report. It accepts a suspension only if the database was created after `restorable_through`, and no request on it has waited for the store.
A database may be older than its survivor only if it has every commit through `restorable_through`, and its copy has the survivor's.
Both exceptions need a database that the admin API has listed with several ranges, and that the plan has recovered in several parts.

The copies and the suspended databases take part in the comparison of replicas, and may hold only tokens that their ledger has written. A suspended one must have the replicated tokens, and is then deleted.
The copies stay, and must be unchanged after the later faults and the restore into another cluster. Only those of split databases are exempt from the comparisons of their tables and indexes.
