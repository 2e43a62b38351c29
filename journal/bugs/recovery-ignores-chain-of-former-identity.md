# A recovery ignored a newer backup from before a change of the store

**Found by** an independent tester (a model).

**How it showed.** After `backup set-store --moved`, and before the new upload, `range recover` kept a survivor's old rows and revoked password, and exited with 0.

**Cause.** A database with only extents of a former identity counted as never uploaded, and so had no saved version. The recovery let any survivor continue whose backup had an error.

**Fix.** Such a chain is restored if a checkpoint of the current identity ends with it, which rules out a rollback or a deletion before the change. A saved state with any error still has its version,
and a survivor that lacks that version is suspended. A fenced range writes no checkpoint, since the survivor's would hide that the lost leader has written none.

**Cost.** After `--abandon-former`, the databases whose survivor is behind the lost store are suspended, where they used to continue silently.

**Tests.** `TestRecoveryRestoresACheckpointedChainOfAFormerIdentity`, `TestRecoverySuspendsADatabaseBehindAnUnconfirmedChain`, test/bugs/backup/recovery_ignores_moved_store.
