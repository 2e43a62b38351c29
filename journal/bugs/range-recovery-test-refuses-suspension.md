# `TestRangeRecovery` failed for a documented suspension

**Found by** an independent tester (a model), in 1 of 40 seeds.

**Cause.** The test's. A database of several ranges that has no upload yet is suspended, as docs/operations.md says, and the test required every database to answer.

**Fix.** The test reads the report. It accepts a suspension only if the database was created after `restorable_through`, and no request on it has waited for the store. It then deletes that database.
