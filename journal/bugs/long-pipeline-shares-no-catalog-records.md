# DDL did not wait for a long pipeline of inserts

**Found by** an independent tester (a model).

**How it showed.** An `executemany` of 8,000 inserts got `40001` when another session added a column to the table that their foreign key references.

**Cause.** A pipeline that only inserts continues without locks once it is too long to be executed again. DDL on any object that it had used then failed its commit.

**Fix.** Before its retry scope ends, such a pipeline locks the catalog records of its objects, as `COPY` does. Its later statements lock theirs.

**Cost.** One request for each long pipeline, and DDL waits for it.

**Tests.** `TestSchemaChangeWaitsForLongPipeline`, and test/bugs/clients/long_pipeline_fails_after_ddl_on_parent.
