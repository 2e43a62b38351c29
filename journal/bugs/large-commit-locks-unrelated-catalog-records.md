# Large DDL waited for the blocks of unrelated tables

**Found by** an independent tester (a model) of clients.

**How it showed.** An autocommit `CREATE INDEX` or `CREATE TABLE AS` of about 10,000 rows got `55P03` behind an idle block that had written another table. Blocks that queued behind the DDL got `40P01`.

**Cause.** A two-phase commit of more than 256 keys locks one span per index, from its lowest written key to its highest. In the catalog, that span covered the records of other tables, which their users had locked.

**Fix.** The commit locks its catalog records one by one, unless there are more than 256.

**Cost.** None.

**Tests.** `TestLargeDDLDoesNotWaitForTheWriterOfAnotherTable`.
