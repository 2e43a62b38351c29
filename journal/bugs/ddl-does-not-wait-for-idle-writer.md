# DDL does not wait for an idle writer of its table

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** `ALTER TABLE`, `TRUNCATE` and `DROP TABLE` got `55P03` after 5 s behind an idle block that had written the table, or ended its session after 30 s of idling.
PostgreSQL waits. For a paused `COPY FROM`, b8828e1 waited too.

**Cause,** from reading the code. `ExcludeReaders` locks spans of the catalog, which the lock table takes for a conflict that only serializability needs.

**Open.** No fix has been tried.

**Tests,** expected to fail: test/bugs/clients/ddl_behind_idle_writer_gets_55P03.
