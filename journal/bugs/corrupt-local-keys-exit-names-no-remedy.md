# A node with corrupt local keys exited without naming the remedy

**Found by** an independent tester (a model) of the core, who flipped bits in a node's tables.

**How it showed.** Each start ended with Pebble's bare checksum error, while other starts with such damage named the key and the remedy.

**Cause.** Only `Engine.Get` marked corruption as `engine.ErrCorrupt`. The scans of the replicas' structures and of the records of ingestions did not. They read only the node's own keys.
The tester's data directory was gone, so the path follows from the code: a start reads rows only to replay a split or to clear a span, and both tolerate corruption.

**Fix.** Both scans use `scanLocalKeys`, which names the prefix and wraps `engine.ErrCorrupt`.

A second tester found the same for a corrupt block of tombstones, where `isRemoved` halted the store and answered true. By the code, a split then also cleared its right side; that was not reproduced.
A start and a split now return the error of `readTombstone`.

**Tests.** `TestCorruptLocalKeysAreReportedAsCorruptEngine` and test/bugs/operations/corrupt_tombstones_name_no_remedy. The split has none.
