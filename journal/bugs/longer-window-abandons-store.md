# A longer restore window abandons the store

**Found by** an independent tester (a model).

**How it shows.** A longer restore window makes the cluster abandon its intact store, and `backup restore` fails until each database is uploaded again.

**Cause.** `ClusterStore.checkLastWrite` in `internal/backup/last_write.go` expects the node's last object to exist for half of the current window. The collector has
deleted it under the former one.

**Fix.** The node's record of its last write has the shortest window that the node has seen since, and expects the object for half of that. Earlier releases ignore the field.
A node that is down for the whole time of a shorter window can still abandon the store.

**Tests.** `TestLongerWindowExpectsNoCollectedObject`, test/bugs/backup/longer_window_abandons_store.
