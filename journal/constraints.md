# Constraints: conditions of the commit, and cascades level by level

## Problem

A read is a network round trip. Checking each unique index and foreign key by a read would make a typical `INSERT` three
or four round trips, and would put the parent row in the read set, so that an update of a popular user would abort
everyone who inserts a row for that user.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Unique keys and parents | "Absent" and "exists" conditions that travel with the commit. The error is a closure, called only on failure. | Batched reads: one more round trip, and the conflicts above. |
| Arbiters of `ON CONFLICT` | One locking read per batch, then a plain write. | A condition as well: a concurrent insert would surface as `23505` instead of a retry. |
| A row that one statement changes twice | Ask the write buffer whether the key was written since a savepoint. | A set of keys per operator: it cannot see the writes of triggers and other CTEs, and an outdated row corrupts indexes. |
| Cascades | One read per level for all foreign keys, then the actions in creation order. A search repeats if an earlier action touched its rows. | Generated SQL per parent row, as in PostgreSQL: a round trip per row, and a table scan per row without an index. |
| Deferred checks | Keep the child's key. At commit, look at the buffered row again only if it was rewritten. | Reading parents at commit: Django defers every foreign key, so it would have the conflicts above. |

Deferrable unique and exclusion constraints use a non-unique index, and search it at the end of the statement or at commit.
The search is an ordinary read, so serializability covers concurrent writers. A key condition cannot express them, because
duplicates may exist until the check.

The rejected options were reasoned about, not built. Deleting a user with 100 posts and 100 likes takes 4 round trips.

## Wrong guesses

- Any `BEFORE` trigger first turned off batching. The round-trip test showed 501 requests for 500 serial rows, because the
  table had the usual `updated_at` trigger. Triggers now count per event, and the same statement takes 2.
- Batched defaults gave wrong values when one column's default was `currval` of another's sequence. A batch is now a
  single row whenever anything can observe a sequence.
- A trigger can run `CREATE INDEX` on the table being written, which left the statement's later rows out of the index.
  PostgreSQL's regression files found it. It now fails with `55006`.

## What remains slow

Deleting 50,000 rows takes 16 to 33 times PostgreSQL's time (docs/writes.md). Over a run of all bulk statements the query node
used 3.0 s of CPU and the three storage nodes 18.6 s, so the executor is not the bottleneck. Inserting again after a bulk
delete once took 23 s against 0.8 s on a loaded machine: in a smaller run, 45% of the leader's profile was seeks that step over Pebble tombstones.

## Outside SQL

Each statement ran on PostgreSQL 17 and on baltradb. None of it is in the repository.

| Source | Result |
| --- | --- |
| Migrations of 23 public apps (Prisma, Drizzle, scripts, Supabase with a stub `auth` schema) | Of the 6,280 statements that PostgreSQL accepts, 9 failed, in 2 apps. The first run had 102 failures, mostly from the missing type `inet`. |
| 1,454 generated inserts, updates, deletes and function calls on those schemas | 19 differed in SQLSTATE or row count, all after one of those failures. |
| 15 regression files on DML, foreign keys, triggers and routines | 148 of the 5,382 statements that baltradb did not reject with `0A000` differ in SQLSTATE, rows or notices; 188 did in the first run, which found two of the bugs above. Nearly all of the rest need a missing type, role or function, print a plan, are invalid in a way that baltradb reports differently or accepts, or depend on heap order. |
| 46 regression files, after triage | Equal outcomes rose from 10,722 to 11,667 statements, and `0A000` fell from 1,039 to 454. The triage found lost rows: a data-modifying CTE that fed a second, unread one was exhausted first, so the second saw nothing. Writers now finish in reverse order. |
| Introspection and type loading of 8 clients that had never been run: Active Record, JDBC, asyncpg, psycopg 3, peewee, Sequel, Doctrine DBAL, DBD::Pg | Rails could not connect (a `regprocedure` literal), JDBC lacked `pg_get_keywords`, and DBD::Pg `pg_index_column_has_property`. Now only `pg_locks`, statistics, OIDs and unspecified row order differ. |
| 73 variants of a CSV file and 24 of a psql script (separators, line endings, encodings, spellings) | The same rows or the same error in all. |
