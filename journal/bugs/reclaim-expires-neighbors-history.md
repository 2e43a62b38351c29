# Reclaiming an incarnation expired other snapshots

**Found by** independent testers (models) of recorded histories and of the backup.

**How it showed.** After an isolated database was deleted and its range merged, its new neighbors' open transactions got `40001`,
and their backups got gaps. A canceled restore failed the readers of the database itself.

**Cause.** Reclaiming rows without history raised the threshold of the whole range, and a merge passed that on.

**Fix.** A home range raises nothing for an incarnation that its header does not name, because the header refuses it. Any other range keeps a
threshold for that incarnation alone, as does the right side of a split inside such an incarnation. A table that was dropped
over 10 minutes ago still raises the threshold of its home range.

**Cost.** Up to 64 more entries of about 12 bytes in a range's state, until 18 minutes of writes have passed them. Beyond 64, the oldest
applies to the range again. The state's encoding is new in storage format 3.

**Tests.** In test/bugs: history/neighbor_deletion_expires_snapshots, history/neighbor_deletion_leaves_backup_gap and
backup/canceled_restore_fails_readers. `TestReclaimedIncarnationSparesTheSnapshotsOfItsLaterNeighbors`, `TestIncarnationThresholdsSpareOtherIncarnations`.
