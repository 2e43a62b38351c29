# A deletion during a change of the store stopped other uploads

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** The five oldest of ten storage nodes had another `--backup-url`. After deletions of other databases, neither store got the commits of 7 to 11 of 24 databases. b8828e1 passes this case.

**Cause.** When the witnesses refused the former store for a tombstone, the node dropped the confirmation that its other uploads need.

**Fix.** The refusal only expires the confirmation's time, so every later tombstone asks again.

**Cost.** Such nodes keep uploading to the former store, [as they do without deletions](partial-store-change-stops-backup.md#fixed-later).

**Tests.** `TestRefusedTombstoneKeepsTheConfirmationOfUploads`, test/bugs/backup/deletion_during_store_change_stops_backup.

## Fixed later

The following stayed open until [a replicated setting](../backup-store-setting.md) replaced the voting on stores.

Another independent tester (a model) showed that such a node no longer hands over its leaderships. Its deletions then get 503, and no tombstone, until at most two nodes have the former store.
The fix stays, because those deletions are not acknowledged, while the commits were. No other fix was tried. The expected failure was test/bugs/backup/deletion_during_store_change_has_no_tombstone.

[A replicated setting](../backup-store-setting.md) has since replaced the mechanism that `TestRefusedTombstoneKeepsTheConfirmationOfUploads` tested, so that test no longer exists.
