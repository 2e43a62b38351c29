# Objects with one index ID read and changed each other's data

**Found by** an independent tester (a model) of the upgrade. The [first fix](release-reuses-identifiers.md) only reported such objects, and kept their keys in a drop.

**How it showed.** An insert into one table appeared in another, and `DELETE` removed the rows of both. A table that shared its ID with a sequence or an index gave `XX001`,
even after that object was dropped. An index kept the entries of another table.

**Cause.** An earlier release stored one ID for two objects, and no statement checked for that.

**Fix.**

- Planning, `COPY FROM`, the scans of DDL, and `nextval`, `setval` and reads of a sequence give `55000` with both names. That includes tables behind views and foreign keys.
  The check depends only on the catalog, so a cached plan needs none.
- The statement that leaves the ID to one object repairs that object. A table moves to a new ID if its span has pairs that it cannot read. Its secondary indexes, or the
  remaining index, become invalid. Rebuilding them at once was rejected: a duplicate among foreign rows would fail the `DROP` that is the way out.
- A foreign key does not look up a parent in an invalid index.

A setting that permits reads was not needed: `BEGIN; DROP TABLE other; COPY t TO STDOUT; ROLLBACK` exports either table. The repair follows the outermost statement, because
the trigger that caused the sharing runs `TRUNCATE` again while its table is in use.

**Not recoverable.** Rows of two tables whose columns have the same representations cannot be told apart, so the remaining table keeps both, with a warning.

**Cost.** A healthy catalog tests an empty list in each plan and sequence call. Affected objects are unavailable until they are separated, and so is `pg_dump` of their data.
The separating statement reads the remaining table, and may copy it.

**Tests.** `TestTablesWithOneIndexIDAreRefused`, `TestSeparationLeavesNoKeysOfAnotherObject`, `TestSeparationKeepsRowsOfEveryType`, and
test/bugs/operations/shared_index_id_mixes_rows. That script expected an insert before the separation to succeed. It now requires the refusal, and each table's own rows afterwards.
