# `TestRangeRecovery` failed for documented outcomes

**Found by** an independent tester (a model), in 1 of 40 seeds.

**Cause.** The test's. A database of several ranges that has no upload yet is suspended, as docs/operations.md says, and the test required every database to answer.
Two other failures, at seed 26, were the test's too. A split database returns to its backup, which can be older than its surviving rows, and those stay in `NAME-unsaved-*`. That copy can hold parts of transactions, so its indexes can differ.

**Fix.** The test reads the report. It accepts a suspension only if the database was created after `restorable_through`, and no request on it has waited for the store. It then deletes that database.
A database may be older than its survivor only if it has every commit through `restorable_through`, and its copy has the survivor's. The copies are deleted after that check.
