# A read-only HTTP batch did not keep its schema

**Found by** an independent tester (a model) of clients and connectors. A batch with `Neon-Batch-Read-Only` got `42P01` beside `DROP TABLE`, and `40001` beside unrelated DDL.

**Cause.** Only a block that `BEGIN` had opened pinned its snapshot.

**Fix.** A batch does too.

**Cost.** None.

**Tests.** test/bugs/clients/read_only_batch_loses_snapshot.
