# A superseded export left a gap in history that was still logged

**Found by** reading `exportChanges`.

**Cause.** If an export cannot read its history, it reads the database's state again, and writes an image that ends a gap. By then the name could belong to a new database, or another leader could have
uploaded that history. The image then skipped pending changes that were still in the change log, and a restore to a timestamp among them was refused for good. The latest state was not affected.

**Fix.** The export starts again if the database ID or the cursor has changed.

**Tests.** `TestExportOfADeletedDatabaseLeavesNoGapInItsSuccessor` and `TestFailedDuplicateExportLeavesNoGapInLaterChanges`.
