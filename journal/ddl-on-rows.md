# DDL on existing rows: one transaction, new index IDs

## Problem

Migration tools mix DDL and DML in one transaction and expect a rollback to undo both. They add primary keys to loaded
tables and change column types while the app is writing, and neither they nor the app retry.

## Options

| Option | Outcome |
| --- | --- |
| Online schema change in background phases | Not built. It cannot roll back with a transaction, and it needs job state and a sweep, which an idle database must not have. |
| Convert rows in place | Not built. Scanning and rewriting one span in a transaction needs care with its own writes, and a changed key moves rows within it. |
| Write the result under new index IDs and drop the old spans at commit | Chosen. `TRUNCATE` is the same operation without the copy. |

`ADD COLUMN` with a non-volatile default stores one missing value in the catalog, and `DROP COLUMN` only hides a column ID.

## Locks

A statement locks each table whose definition it changes, so open writers finish first and do not fail at commit. The
first version also locked every table that a changed table references. That was removed, because `CREATE INDEX` on a
child then took child and parent in the opposite order to an app that writes parent and child. A parent is now locked only
when a foreign key to it is added or dropped.

A function or trigger can run DDL inside a statement that writes the same table. That left rows out of a new index until
the writer began to compare the table's definition when it finishes; it now fails with `55006`, as in PostgreSQL.

## Measurements

One run each on a shared machine at a load average of 60, with three replicas against one PostgreSQL 17 server without standbys.

| Work | baltradb | PostgreSQL |
| --- | --- | --- |
| `CREATE INDEX`, 300,000 rows | 2.2 s | 0.09 s |
| `ADD PRIMARY KEY` with one other index, 300,000 rows | 4.7 s | 0.07 s |
| `ADD CHECK`, 300,000 rows | 0.58 s | 0.02 s |
| 1,000 statements that create 500 tables and indexes | 5.9 s | 3.2 s |
| `pg_dump --schema-only` of those | 0.84 s | 0.42 s |
| psql's `\d` of one of those | 51 ms | 35 ms |

In an earlier profile of `CREATE INDEX` the query node was busy 18% of the time, so the staged commit of the new keys is the
likely bound. `\d` first took 113 ms, because each join computed a whole system relation. Joins now compute only the
matching rows for their first probes, and an OID filter selects its table directly.
