# An upload to the former store continued the chain of the next one

**Found by** an independent tester (a model) of the backup.

**How it showed.** After a rolling change of `--backup-url`, the new store lacked one extent, with no lag reported. `backup restore` reported a gap, or exited with 0
without an acknowledged commit if the database had stayed idle.

**Cause.** `AdvanceBackup` compared only the cursor, which a base image in another store leaves unchanged. An export of a node with the former store then advanced the new chain.

**Fix.** `AdvanceBackup` also compares the store identity that the export has read. Two related cases were found by reading:

- An optional base image could replace that of the new store in the index. It has the same check, and a node writes none for a chain in another store.
- A former leader could record an upload to the former store after the new leader's search for work, so an idle database stayed there. The leader now schedules its image.

**Cost.** One more field in a request of protocol 3.

**Tests.** internal/backup/store_change_test.go and test/bugs/backup/rolling_store_change_leaves_hole. The script no longer reaches the race, since
[the last node stops uploading](node-keeps-uploading-to-former-store.md) first.
