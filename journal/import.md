# Importing PostgreSQL databases

## Problem

The documented way was `db create`, then `pg_dump | psql`. A review (inherited figures) found 5 databases/s, an empty live database after each failure, a failure on
any `GRANT` to another role, and no warning about the collation.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Source of the schema | One run of `pg_dump` in an exported snapshot, split by PostgreSQL's parser | Own catalog queries would save the process start, but repeat pg_dump's dependency order for every release. One run per section doubles its cost. |
| Order | Keys and indexes before the rows; foreign keys, `NOT VALID` checks and triggers after them; policies, owners and grants after the verification | pg_dump's order adds the primary key last, which here rewrites each table in one transaction. |
| Rows | `COPY` in transactions of 1 MiB into a suspended database | One transaction is bounded by the limit on its size. |
| Verification | Row count and the sum of the rows' xxHash values, over the `COPY` text of both servers | Sorting needs one collation on both sides. An XOR cancels duplicate rows. |
| Which databases may be deleted on a resume | A local write-ahead file with the database's ID | "It is suspended" also matches a database that an operator has suspended. A field in the database's header needs no file, but changes a stored format, and the generated passwords need a file anyway. |
| Unit of resumption | A database | The snapshot ends with the process, so kept tables would be from another moment. |
| The old owner's name | Replaced at the parser's `RoleSpec` locations | `--no-owner --no-acl` drops what policies rely on, and a textual replacement also hits columns and strings. |

None of the rejected options was built.

## Measurements

PostgreSQL, five nodes and the import shared two cores, on a machine with a load average above 200.

| Input | Time | CPU time of the import and pg_dump |
| --- | --- | --- |
| 200 databases of 3 tables and 220 rows, three runs | 22.8, 23.4 and 21.0 s: 9 per second | 37 ms per database, of which about 21 ms is pg_dump |
| pgbench at scale 20: 2,000,220 rows with foreign keys, one run | 21.3 s | 0.9 s |

At 37 ms, the target of 50 databases/s needs two cores for the client. It has not been measured with separate servers.

## Wrong guess

The test of a killed import first blocked it with a lock on a sequence. pg_dump reads sequences even when their section is excluded, so the import stopped before it had created anything.
