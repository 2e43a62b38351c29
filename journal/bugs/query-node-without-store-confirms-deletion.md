# A query node without a store acknowledged deletions

**Found by** its author in the code, and reproduced by an independent tester (a model).

**How it showed.** A deletion got 204 from a node with `--backup-url none`, and `backup restore` returned the database.

**Cause.** A query node decided once, at its start, whether it had a store.

**Fix.** It follows the setting at each request, and reads the system range while it knows none. `none` applies only while the storage nodes make no backup either.

**Tests.** test/bugs/backup/query_node_without_store_confirms_deletion.
