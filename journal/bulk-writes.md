# Bulk writes: intents in chunks, resolved after the reply

## Problem

At 1,000,000 rows every large statement took 7 to 22 s, against 0.5 to 4.5 s for PostgreSQL with two standbys on the same four
cores (`COPY` with a foreign key, 12 s, aside). Profiles showed two causes. A staged commit wrote each key twice on three
replicas, as an intent and then as a value, and flushes and compactions were 61 to 63% of the storage nodes' time. And the query
node spent 4 to 20 µs per key in a B-tree and a temporary Pebble instance.

The floor, from the same profiles: one key costs a replica about 0.25 µs in the memtable and 0.45 µs in a flush, so three replicas on
four cores need 0.5 s per million keys, and twice that for deletions, which also write history. PostgreSQL deletes a million rows
in 0.45 s. So no design that writes a key per row before it replies can reach twice PostgreSQL's time for `DELETE`.

## Options

| Option | Finding |
| --- | --- |
| An intent inside each record (before) | Two writes per key, both before the reply. |
| Write final records under a provisional version, and hide it from snapshots as PostgreSQL's list of running transactions does | Not built. One write per key, but a rollback needs the replaced values, and each node drops history after 10 minutes without asking anyone. An outage in the middle of a commit would lose data. |
| No intents for an index that the transaction created | Not built. An aborted transaction's index IDs are used again, so a delayed chunk needs a fence in every range. It helps neither `COPY` into an existing table nor `DELETE`. |
| Ingest table files | Not built. An ingestion syncs files and, without Pebble's log, needs a flush first, both inside the loop that applies every tenant's entries. |
| **Intents in chunks** | A chunk is one Pebble value, so preparing costs bytes. Each key is written once, after the reply. One mechanism serves small commits across ranges too, and records lost their intent fields. |

[commit-protocol.md](commit-protocol.md) had rejected chunks for three reasons, which turned out to be cheap. A new leader rebuilds its
directory from one descriptor per chunk. A split cuts the chunks that cross it, on every replica as it applies the split. And the
directory has one entry per 1,400 keys. Locks stay per key: a writer whose key lies inside a chunk's interval searches the chunk.

## Each change's own gain

1,000,000 rows of five columns, four cores, one run each. Other work on the machine changed equal runs by up to a factor of two,
so only the large gains are certain.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Chunks, the reply before the resolution, and no validation of unwritten indexes | `UPDATE` of all rows; `DELETE` of all rows | 11.0 s; 7.7 s | 5.4 s; 3.5 s |
| Sorted runs in place of the B-tree and Pebble; no checks past an index's end | Query node's CPU for `CREATE INDEX`; for a unique one on text | 6.4 s; 21.1 s | 3.2 s; 5.1 s |
| No search of the files for an earlier foreign-key condition | Query node's CPU for `COPY` with a foreign key | 14.4 s | 7.9 s |
| A hash table in place of a Bloom filter for unsorted writes | Query node's CPU for the unique index | 5.7 s | 3.9 s |
| Table files end at the boundaries of spaces | A follower's CPU for nine statements | 26.0 s | 22.0 s |
| A cascade sorts its row keys, and locks them from the scan cache | Deleting 500,000 children | 10.2 s | 5.1 s |
| A span lock in place of row locks, for a filtered scan | `DELETE` of every other row; `UPDATE` of every tenth | 2.4 s; 1.5 s | 1.4 s; 0.7 s |
| 16 chunks in flight in place of 6 (12 was kept) | The commit's share of `COPY`; of `CREATE INDEX` | 47%; 45% | 42%; 36% |
| 6 resolving requests in place of 3 (two runs each) | `count(*)` right after `COPY`; a neighbor's p99 meanwhile | 2.8–3.2 s; 34–41 ms | 2.3–2.6 s; 31–37 ms |
| Conditions verified in key order | Second of two `COPY`s of 60,000 rows by each of three clients, into one table with UUID keys | 6.4 s | 3.7 s |

Not timed separately: history keys after the data keys of a batch (the memtable remembers one insert position), stepping a cursor
before seeking, the span lock for unfiltered scans, and pooled buffers.

## Result

One statement by psql, started once the servers were idle, on four cores of a busy machine: two alternating runs at 1,000,000 rows,
and the range of three at 1,000 rows (a few changes earlier). The last column is one run of the code before this work. The tables
share one database, which grows past the size of a range during the run.

| Statement, ms | PostgreSQL, 1,000 rows | baltradb | PostgreSQL, 1,000,000 rows | baltradb | Before |
| --- | --- | --- | --- | --- | --- |
| `COPY` into a table without keys | 7.1–7.5 | 7.2–8.0 | 1,209, 1,285 | 2,799, 2,631 | 8,041 |
| `CREATE INDEX` on an integer | 6.6–8.0 | 7.0–7.9 | 637, 531 | 2,553, 2,556 | 7,233 |
| `ADD PRIMARY KEY`, with that index | 6.7–8.2 | 8.9–11.0 | 467, 486 | 2,898, 2,902 | 15,556 |
| `CREATE UNIQUE INDEX` on text | 6.9–8.0 | 8.9–9.5 | 1,231, 1,316 | 3,257, 2,487 | 22,077 |
| `COPY` with a primary key | 8.5–10.7 | 6.8–9.0 | 1,797, 2,617 | 1,957, 1,714 | 8,358 |
| `INSERT ... SELECT` | 8.2–8.5 | 6.5–9.3 | 1,835, 2,250 | 2,008, 1,732 | 6,829 |
| `CREATE TABLE AS` | 11.5–11.9 | 5.9–8.5 | 712, 792 | 1,708, 1,344 | 6,919 |
| `UPDATE` of all rows | 9.3–10.1 | 8.2–9.1 | 4,229, 5,112 | 1,601, 1,430 | 11,014 |
| `UPDATE` of every tenth row | 4.7–5.3 | 5.5–7.8 | 667, 758 | 1,924, 1,609 | 3,230 |
| `DELETE` of every other row | 4.2–4.6 | 6.5–8.9 | 334, 415 | 1,045, 1,152 | 6,391 |
| `DELETE` of all rows | 3.6–4.7 | 7.8–9.2 | 570, 601 | 1,393, 1,649 | 7,711 |
| `COPY` with a foreign key and its index | 19–40 | 11–16 | 9,619, 9,467 | 4,034, 2,862 | |
| Cascade to half the rows | 6.7–21 | 12–15 | 1,215, 1,839 | 5,619, 5,023 | |

A `COPY` of 1.07 GB in 2 million rows, with a `CREATE INDEX` right after it, took 19 s and 24 s, against 41 s and 17 s before. While one
database without a budget saturated the four cores with such statements, a neighbor's p99 for an update and a read was 37 ms, against
68 ms before and 10 ms on the quiet cluster (one run each).

## Wrong guesses and failures

- A Bloom filter seemed enough for the uniqueness check against unsorted writes. Each false positive sorted and merged the tail, and
  that was a third of the query node's time.
- The 1 GB `COPY` took 34 s, and 13 of them were a first attempt. Its own chunks made the database hot, placement isolated it, and
  the new leadership aborted the commit. Placement now sees a commit's load only when it is resolved. Any other split or transfer of
  the home range still restarts a commit, from its next chunk on.
- Keys that pointed into spilled blocks kept whole rows in memory: 150 rows of 4 MB took the query node to 1.4 GiB, and 0.5 GiB once
  the commit copied the keys that it lists.
- The simulation passed with the division of chunks turned off, because both sides of a split start on the same nodes and the left
  side resolved the right side's keys. A resolution now refuses a chunk that extends past its range, and that fails the tests.

## What remains

The reply comes before the resolution, which takes another 1.2 to 3 s per million keys. A statement that follows at once and reads
everything waits for it, so a chain of bulk statements gains less than each one's own time suggests.

A chunk's bytes pass through the log twice, and are compressed when they are flushed although they are deleted seconds later. For
rows of 530 bytes that compression was a fifth of the storage nodes' time; Pebble cannot turn it off for one key span.
`CREATE INDEX` scans, sorts and sends one after the other, on one thread. `ADD PRIMARY KEY` rewrites the table and all its indexes,
because rows are stored by their key, where PostgreSQL builds one index. Only the home range has span locks, so a scan in any other
range still locks its rows one by one. A split during a resolution divides the range's size by a measurement that is already
outdated, so the two sides' sizes stay wrong by equal and opposite amounts (up to 20 MB were seen); a database's usage is exact.

## A scan waits only for the chunks that it reaches

A scan with a limit used to resolve every chunk of its span. It now returns the rows before the first chunk, and then asks for one chunk, or 16
if it has no limit. `VACUUM` relied on the old behavior, and now says so with a flag. Three alternating runs, 50,000 rows, right after
`CREATE INDEX` on trigrams:

| Statement, ms | Before | After |
| --- | --- | --- |
| A `LIKE` search | 3,493, 3,528, 2,900 | 417, 471, 495 |
| Then a `%` search | 60, 118, 165 | 697, 790, 855 |

The hope was that a full scan would overlap with the resolution. It gained nothing: `CREATE INDEX` right after a load took 4.4 s with the change and
4.5 s without, because the resolution keeps the cores busy. Reading committed values from the chunks would remove the wait for readers. It was not
built, because every read path, the scan cache and validation would have to merge them.

A lookup in a spilled file allocated and decoded a block of 8 KiB. A million inserts whose parents the same transaction had written took 19.7 s of the
query node's CPU time, and 10.2 s with a reused buffer and blocks of 128 records (one run each).

## Scans read the chunks of a decided commit

The merge that the previous section avoided needs only one read path. A leader learns a commit's version from its first resolution, and a plain scan
then merges that commit's chunks with the engine's records. Point reads, locking reads, validation and writes still resolve, so the scan cache and
validation are unchanged. A request with 64 or more reads resolves too, because each read could decode a whole chunk.

1,000,000 rows of four columns, by psql, on four reserved cores of a busy machine. Each figure is one run.

| Change | Measure | Before, s | After, s |
| --- | --- | --- | --- |
| Scans read chunks | `count(*)` right after the load | 2.78 | 0.43, 0.38, 0.29, 0.35 |
| Prepare and resolve take replaced rows from the scan cache, and a cursor stops stepping once steps have failed (not separated) | `DELETE` of every other row; a cascade to a tenth of the rows | 1.05; 1.73 | 0.81; 1.45 |
| An index build reads only its columns | The scan of `CREATE INDEX` | 0.77, 0.88, 0.79 | 0.73, 0.62, 0.57 |
| 32 chunks in flight in place of 12 (not kept) | Its commit | 0.57, 0.59, 0.61 | 0.61, 0.50, 0.64 |

The window was a wrong guess: the leader prepares one database's chunks one at a time, so more in flight only queue. A scan of chunks costs more
than one of cached pages, so its number of round trips now depends on how far the resolution is. Tests that count them run `VACUUM` first.

The benchmark used to start each large write right after its load, and the peer's run right after ours. So a statement's time included the previous
one's resolution: `ADD COLUMN`, which writes no row, took 22 ms. Both systems now run `VACUUM` in between, and the `after-load-*` features keep the old sequence.
That change of method is no gain.
