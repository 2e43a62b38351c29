# A longer restore window abandons the store

**Found by** an independent tester (a model).

**How it shows.** A longer restore window makes the cluster abandon its intact store, and `backup restore` fails until each database is uploaded again.

**Cause,** as read in the code. `ClusterStore.checkLastWrite` in `internal/backup/last_write.go` expects the node's last object to exist for half of the current window. The collector has
deleted it under the former one.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/longer_window_abandons_store.
