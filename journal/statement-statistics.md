# Statement statistics and row estimates

**Problem.** An app could not find its expensive statements. `db statements` kept 32 raw texts, so 600 scans that differed in a literal looked like 600 cheap
statements and showed their email addresses, and a statement appeared only after it ended. `top` ranked by storage work, and showed 308 RU/s for a runaway that
used 86,000 on a query node (inherited figures).

## Decisions

The alternatives were rejected from their code, without measurements.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Normalization | One pass of the Go lexer when a text is parsed, kept with the cached tree. 5 µs beside the 56 µs parse of a 210-byte ORM query, and nothing for a cached text. | libpg_query's normalizer and fingerprint parse the text twice more, and keep comments. |
| Counters | The existing Space-Saving table per database and node, with 100 entries. `BenchmarkRecordExecution` takes 51 ns on a full table. | Stored counters would make reads write. |
| Running statements | The meter publishes its total at the end of each slice and storage request, and a reader adds the sessions' running statements. | Updating the table during a statement would need its mutex in the meter. |
| The view's name | Visible only with the extension | Always in `pg_catalog`, where it would hide a user's table of that name. |
| `top` | What the home leader charges to the budget. Placement still uses storage work. | Asking each query node would omit storage's part. |
| Filtered rows | `EXPLAIN ANALYZE` counts each filtered span again, and subtracts that work from its summary. | Turning off storage's filter changes the request units that the user wants to see. A count in each reply costs every scan, and needs the read cache and the protocol to change. |
| `reltuples` | Counted when the column is read, and cached for a time that grows with the table | A count that `ANALYZE` stores stays -1 in apps that rely on autovacuum, and each one would change the schema version. |

`BenchmarkPointStatement` allocates the same before and after. In three alternating runs on a busy machine, a prepared read took 93, 112 and 120 µs before, and 135, 109 and 98 µs after, which is noise.

`EXPLAIN` has no `Plan Rows`, because the planner keeps no estimate per node. The scan counters of `pg_stat_user_tables` remain NULL.

## Status

Not in the product. The commit "Add pg_stat_statements, filtered-row counts and row estimates" has the code, and the next commit removes it, because it had no independent test and had not run the fault, verify, race and upgrade tests.
Its conflicts with later commits were resolved mechanically, and the result was not compiled.
