# A superseded export left a gap in history that was still logged

**Found by** reading `exportChanges`, after `storage_backup_gaps_total` had reached 5, 10 and 13 on three nodes in the setup of the real test.

**Cause.** If an export cannot read its history, it reads the database's state again, and writes an image that ends a gap. By then the name could belong to a new database, or another leader could have
uploaded that history. The image then skipped pending changes that were still in the change log, and a restore to a timestamp among them was refused for good. The latest state was not affected.

**Fix.** The export starts again if the database ID or the cursor has changed.

**Tests.** `TestExportOfADeletedDatabaseLeavesNoGapInItsSuccessor` and `TestFailedDuplicateExportLeavesNoGapInLaterChanges`.

**The counted gaps most likely had another cause.** One node's [lag was 885 s](urgent-uploads-limit-batches.md), and the change log lasts 10 minutes. The three nodes had each taken over ranges from it
after those 10 minutes. The run before, whose lag was below 8 s when it was sampled, had no gap on any node.
