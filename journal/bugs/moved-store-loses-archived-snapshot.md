# `set-store --moved` loses an archived snapshot

**Found by** an independent tester (a model).

**How it shows.** `backup set-store --moved` loses a snapshot that the copy has, if retention has archived its extents since the copy was made.

**Cause.** `Store.relocateChain` and `Config.repairIndex` in `internal/backup/extent_copies.go` only look for a newer copy of a missing extent, and the former only after
a range recovery. `Collector.markNeededExtents` in `collector.go` compares locations, so it takes the original for garbage.

**Fix.** A reader and the collector also accept an older object with the same extent in place of a missing archive. The collector puts it in the index, and so archives it again.
An imported extent must have the nonce of the database's snapshots. A collection deletes nothing once the store's identity has changed since its start, because its copies are in the former store.

**Cost.** Until that collection, each restore of the snapshot lists the objects and reads the directories of some.

**Tests.** `TestMovedStoreKeepsASnapshotThatWasArchivedAfterTheCopy`, `TestMovedStoreKeepsAnImportedSnapshotThatWasArchivedAfterTheCopy`, `TestMoveDuringACollectionKeepsTheOriginalObjects`,
test/bugs/backup/moved_store_loses_archived_snapshot.
