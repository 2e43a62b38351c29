# Overlapping changes of the store left wrong markers

**Found by** an independent tester (a model).

**How it showed.** After two commands for one store, `backup restore` refused the new one as incomplete for good. A copy that directly followed `--abandon-former` never ended, and the abandoned store was never sealed.

**Cause.** A delayed write of `incomplete` followed the end of the other command's copy. The identity was written only outside a copy. The setting had room for one unsealed store.

**Fix.** A `copied` marker overrides `incomplete`. The source gets its identity in every epoch, and the setting lists all unsealed stores.

**Tests.** `TestDelayedMarkerOfAConcurrentChangeLeavesTheStoreRestorable`, `TestEveryAbandonedStoreIsSealed`, test/bugs/backup/concurrent_store_changes_leave_no_restorable_store.
