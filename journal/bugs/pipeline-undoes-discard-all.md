# An error later in its pipeline undid `DISCARD ALL`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A pool sent `DISCARD ALL` and the next client's statement before one `Sync`. If that statement failed, the previous client's settings and temporary tables returned.

**Cause.** The statement was part of the pipeline's transaction. PostgreSQL 17 commits it at once.

**Fix.** It commits at once. After another statement of the transaction it gives `25001`, as in PostgreSQL, so it never commits a part of a pipeline.

**Cost.** A pipeline that ends with `DISCARD ALL` needs a `Sync` before it.

**Tests.** `TestDiscardAllCommitsBeforeSync` and test/bugs/clients/pipeline_undoes_discard_all.
