# Importing PostgreSQL databases

## Problem

The documented way was `db create`, then `pg_dump | psql`. Inherited measurements found 5 databases/s, an empty live database after each failure, a failure on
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

## Differences and live writers

The first version printed its differences and continued, tried only the schema in a dry run, and told the operator to stop the writers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Dry run | The whole import, into a temporary database | The schema alone misses oversized keys, the storage limit, and computed values. |
| Choice of the collation | The source sorts 81 probes, and the closest order wins. Then it sorts each text column, and the import compares neighbors. | The locale's name: `en_US.UTF-8` is code point order under musl. The probes alone miss the differences of [the weights](linguistic-collations.md). |
| Function bodies | Creating each function again with `check_function_bodies`, and looking up the built-in names in its text | The first alone was tried. Validation accepts what is merely unsupported, so it missed a cast to `point`. |
| Stopping writers | `default_transaction_read_only` for the database, then ending its sessions | Table locks end with the import, and the writers that waited then commit to the old source. `CONNECTION LIMIT 0` also stops reads. Triggers change the source's schema. |
| Sessions that are starting | `pg_locks` is read before `pg_stat_activity` | A session can have read the old settings before it appears in the second. |
| Detecting a change | Equal transaction snapshots, or else all checksums in a new snapshot, with the `xmin` of the catalogs' rows | The statistics counters lag. The WAL position moves with every other database of the server. |
| `--allow=all` | It omits the two kinds that lose writes | An operator who accepts a missing password has not accepted that. |

One run imported 200 `en_US.UTF-8` databases, 20 with writers. It killed the import three times, and then a storage node and a query node.
Each copy had its source's rows in its source's order, with all 8,898 acknowledged inserts.

An independent run imported 200 smaller ones, 13 with writers. It killed or interrupted the import ten times, then killed a storage node, a query node and the import's sessions on the source.
No partial copy accepted a connection, and each copy equaled its source. It and a reading of the code found:

| Find | Outcome |
| --- | --- |
| Two of four interrupts met a job between its verification and the end of its suspension. It was reported as failed, with its source frozen and its copy suspended. | That step now ignores the interrupt, and any other failure there says that the source stays read-only. |
| A password that starts with `/` parses as a database name, which errors print. | A URI with an unencoded `@` in its path or in a parameter's name is refused. |
| `lib/pq` sends `BEGIN READ WRITE` by default, as its source shows. | Open: the freeze does not stop it. The manual says to stop such an app. |

## Measurements

The manual has the current figures: 11.6 to 12.1 databases per second on 32 cores, at commit 18f06ef5. That misses the target of 50 by a factor of four.
The first of the three runs hit its timeout after it had printed its figures. The runs' further flags were not recorded.

On three cores, with all files in memory, one run of 100 had given 5.2 per second, at 51, 123 and 374 ms of CPU time for the import, the source and the cluster.
The estimate from that, 50 per second on 28 cores, was wrong twice: the cluster took 773 to 957 ms per database on the large machine, and only 12 to 14 cores were busy.
Neither has been profiled there.

Of the cluster's CPU time on the small machine, the storage node that was profiled spent about 21% on flushes and compactions, and 12% on the reads of foreign keys and the verification. No single function stood out.

A neighbor ran 200 reads and updates per second, on a cluster with two cores. The source, the import and the neighbor's client shared a third.

| Import | Databases per second | Neighbor's p99, ms |
| --- | --- | --- |
| None, three runs | | 6.3, 2.4, 6.9 |
| 1, 4 and 16 jobs, one run each | About 2.7, 3.6, 2.9 | 13, 28, 51 |
| 4 jobs, transactions of 1 MiB, three alternating runs | 2.8, 2.8, 2.7 | 40, 38, 34 |
| The same with 128 KiB | 2.7, 2.9, 2.6 | 32, 30, 38 |

So the neighbors do not keep their p99 on saturated nodes, and smaller transactions do not help. `--max-rate` lets the operator leave them room.

### The first version

PostgreSQL, five nodes and the import shared two cores, on a machine with a load average above 200.

| Input | Time | CPU time of the import and pg_dump |
| --- | --- | --- |
| 200 databases of 3 tables and 220 rows, three runs | 22.8, 23.4 and 21.0 s: 9 per second | 37 ms per database, of which about 21 ms is pg_dump |
| pgbench at scale 20: 2,000,220 rows with foreign keys, one run | 21.3 s | 0.9 s |

## Wrong guess

The test of a killed import first blocked it with a lock on a sequence. pg_dump reads sequences even when their section is excluded, so the import stopped before it had created anything.
