# A portal survived `ROLLBACK TO` after a replay, and Sync

**Found by** an independent tester (a model) of the transaction fixes. A suspended portal returned the rows of an `INSERT` that had been rolled back. Replays of
suspended portals had introduced that.

**Cause.** A savepoint that is executed again takes the registry's current serial, which follows the portals that the client bound after it. Separately, Sync
closed portals only if a transaction had started, which Bind does not do.

**Fix.** A savepoint also keeps the serial of its first execution, by which `ROLLBACK TO` closes the client's portals. Sync outside a block always closes them.

**Cost.** None.

**Tests.** `TestPortalEndsWithItsSavepointOrTransaction`, test/bugs/transactions/portal_survives_rollback_after_replay.
