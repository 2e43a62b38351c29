# A `READ ONLY` block that started with a bound portal saw half of a migration

**Found by** an independent tester (a model) of the clients.

**How it showed.** After asyncpg's `cursor()`, a migration moved rows to another table and truncated the first. The block saw them in both.

**Cause.** Statements inherit the read-only mark from the one that is described before the block's first query. A bound portal starts without that description, so storage advanced the snapshot while the block kept its catalog.
063643c6 has this if another statement starts the portal. Starting it at Sync made it common.

**Fix.** `BeginQuery`, which decides that the block keeps its snapshot, also sets the mark.

**Tests.** `TestBoundPortalFixesTheSnapshotOfAReadOnlyBlock` and test/bugs/clients/bound_portal_mixes_snapshots.
