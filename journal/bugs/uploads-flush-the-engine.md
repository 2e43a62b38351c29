# Each upload flushed the engine

**Found by** the history checker of an independent tester (a model), [on an overloaded machine](slow-export-beside-bulk-writes.md).

**Cause.** A node [records its last upload](nodes-disagree-on-the-backup-store.md) durably. That record was a key of the engine, which has no log of its own, so each shared object and each tombstone flushed the memtable.

**Fix.** The record is a file of one sector.

**Tests.** `TestUploadsDoNotFlushTheEngine`: 100 deletions created 237 tables before, and 15 after.
