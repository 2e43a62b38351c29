# The read cache serves a snapshot from before a recovery

**Found by** an independent tester (a model), by reading the code.

**How it shows.** Home refuses a snapshot below the header's `RecoveryVersion`, but a copy still answered reads at it. Only a Go test has shown this.

**Cause.** A change stream ended with its incarnation, but not when `MarkBackupGap` raised that version.

**Fix.** It ends then too, so a later copy has no earlier version.

**Cost.** One more load of the copy.

**Test.** `TestSnapshotBeforeRecoveryIsRefused`.
