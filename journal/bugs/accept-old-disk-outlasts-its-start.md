# `--accept-old-disk` outlasted its start

**Found by** an independent tester (a model).

**How it showed.** Nodes that had been started with the flag uploaded nothing after a later `backup set-store`. A node that reopened its directory to repair a table left a gap in the history of all its databases.

**Cause.** The flag has two effects on the backup, and both read it for the life of the process. The node refuses a store that its `--backup-url` does not name, so that a rollback leaves the former store
unchanged. And each opening of the directory recorded a rollback.

**Fix.** Each effect has a state that all openings of one process share. The refusal ends once the cluster's setting has named the node's `--backup-url`, and the rollback is stored once.

**Rejected.** Clearing the whole flag at a reopening. The node would write to the former store before the operator's `set-store`, and would wait again for the peer that is lost.

**Tests.** `TestRequiredFlagURLEndsOnceTheSettingNamesIt`, `TestReopeningStoresNoFurtherRollback`, test/bugs/backup/{accept_old_disk_stops_backup_after_set_store,reopening_repeats_accept_old_disk}.
