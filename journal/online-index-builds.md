# Online index builds

## Problem

`CREATE INDEX CONCURRENTLY` was one transaction under a table lock. On 5 million rows it stopped writers for 12 s, and for 8 s more while the backup caught up (inherited figures).

## Options

Only the last option was built.

| Option | Why not |
| --- | --- |
| Build at a snapshot, then apply the change log | The entries belong to no catalog meanwhile, so a crash, a clone and a restore each need a way to find them. The last catch-up holds writers for a time that grows with their rate. |
| A visible invalid index, as in PostgreSQL | A failure leaves an index that `IF NOT EXISTS` takes as done. |
| A durable job that another node resumes | An idle database would need a sweep, and no client awaits the result. |
| **A hidden index that writers maintain, and small serializable commits** | Chosen. |

## Design

| Step | Transaction |
| --- | --- |
| Start | Adds the index with `IsBuilding`. Home verifies the schema version of every commit, so no later writer can miss it, and no delete-only state is needed. |
| Batch | Reads up to 1,024 rows and writes their entries. The commit validates the read, and the third attempt locks it. The last row at the start bounds the scan. |
| Verify | For a unique index, counts rows and entries at one snapshot. |
| Finish | Gives the index its name and OID. For `REINDEX`, it moves the new ID to the old index. |

The index is in `Table.Indexes`, from which every write path and the conditions of every shortcut are derived. `IterateIndexes`, which serves names, dependencies and the system catalogs, omits it.
Other DDL therefore cannot keep it consistent. It removes the build in its own transaction, and the statement starts again.

**Abandoned builds.** The statement holds `SHARE UPDATE EXCLUSIVE` on the new index's span. That lock is in home's memory, so it ends with the query node and is in no clone. While a catalog has a build,
a query node's transactions try the lock once per second, in the background, and remove the build if they get it. A wrong removal only costs a restart.

**Waiting for blocks.** The lock table serves requests in order, so DDL that waits for a block stops later writers. The two catalog steps therefore wait for 40 ms, release their locks, and pause.
The timeout grows to 1% of the elapsed time, so that overlapping blocks cannot starve them.

**`VALIDATE CONSTRAINT`** needs no steps. Writers already enforce the constraint, so it scans one snapshot in a separate read-only transaction.

## Wrong guesses

- One pass does not complete a unique index. Rows with equal keys share an entry, so deleting a duplicate that the scan has not reached deletes the other row's entry.
- A second pass that adds nothing proves nothing either, since the same deletion can happen behind it. Only equal counts at one snapshot do.

## Measurements

One run with 5 million rows, and three storage nodes, one query node and the clients on three cores of a busy machine. Three clients each paused for 4 ms between their writes: inserts,
updates of the indexed column, and blocks on ten hot rows. The old code and PostgreSQL were not measured in that run. `workload volume --build-index` runs a build under open-loop load.

| Statement | Duration | Writers' median | p99 | Longest |
| --- | --- | --- | --- | --- |
| None | 3 s | 2.2 ms | 8.1 ms | 13 ms |
| `CREATE INDEX CONCURRENTLY`, keys in scattered order | 81.6 s | 11.5 ms | 31 ms | 100 ms |
| `VALIDATE CONSTRAINT` of a check | 2.2 s | 2.3 ms | 8.0 ms | 11 ms |

A unique build had not finished when the run reached its limit of 300 s. In one run with 1 million rows, the plain build took 13.5 s with a longest write of 107 ms, and the unique one 35.6 s with 37 ms.
Batches are sequential, and storage reads each entry's key, since a writer may have stored it. Neither cost has been profiled.
