# Waits that PostgreSQL has ended with `55P03`

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** `ALTER TABLE`, `TRUNCATE` and `DROP TABLE` got `55P03` after 5 s behind an idle block that had written the table, or ended its session after 30 s of idling.
PostgreSQL waits. For a paused `COPY FROM`, b8828e1 waited too.

**Siblings,** from the new test. So did a writing block that read a table which an idle block had altered, and a block's `UPDATE` or `FOR UPDATE` by a scan, behind an idle writer of its row.
A tester (a model) of the fix added DDL behind an idle block's DDL on the same table, which waits for the lock of the whole schema, and a parent's `DELETE` behind the insert of its child, which now locks the deletion before it searches for children.

**Cause.** In each case the first lock in the way exists only for serializability: that of a catalog record, or of the scan. The lock that PostgreSQL has would have been requested next.

**Fix.** The first request names the second. The lock of a table's record carries the table lock that PostgreSQL would take, and a scan says that its rows will be locked. Both only classify a wait.

Taking the table lock first was rejected, because a block that has read the table could then not write it. Counting every wait for a record as PostgreSQL's was rejected too:
`CREATE INDEX` would wait without end for a block that has only read its table.

**Cost.** Home knows neither the part of a filter that it cannot test, nor the values of a row that was just updated by key. In those cases a scan for an update waits until the holder ends, even
if the row would not have matched. An application that awaits such a statement from inside the holding block hangs until the idle timeout, in place of 5 s.

`COMMENT` and `SET STATISTICS` then waited too, until [a later fix](comment-waits-for-writers.md).

`CREATE OR REPLACE VIEW` and `ALTER SEQUENCE` wait for the writing blocks that have used their object.

**Later siblings,** from testers (models) of this fix. `DELETE ... WHERE id IN (SELECT ...)`, a parent's change behind a writer of its child, and `ALTER SEQUENCE` behind `nextval` or another `ALTER SEQUENCE` got `55P03` too.
A scan now counts as preceding a row lock if it yields the primary key of a table whose rows its statement changes or locks. Counting every read of the target table was rejected: `INSERT ... SELECT` and a subquery for a sum would wait
without limit. The search for children counts too, so without an index on the foreign key it waits for an idle writer of any child.

An update of a unique column behind an idle holder of `FOR KEY SHARE` got `55P03` too (test/bugs/clients/key_share_wait_gets_55P03). One read lock protects both the unique columns and the selected ones,
for which PostgreSQL does not wait. The row lock now names the unique columns, which only classifies the wait. A write whose lock lacks the row's values, as in a commit of over 256 keys, still gets `55P03`.

**Tests.** `TestWaitThatPostgreSQLLacksEnds`, test/bugs/clients/ddl_behind_idle_writer_gets_55P03, explicit_wait_gets_55P03 and referential_action_wait_gets_55P03.
