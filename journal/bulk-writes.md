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

## Wrong guesses and failures

- A Bloom filter seemed enough for the uniqueness check against unsorted writes. Each false positive sorted and merged the tail, and
  that was a third of the query node's time.
- The 1 GB `COPY` took 34 s, and 13 of them were a first attempt. Its own chunks made the database hot, placement isolated it, and
  the new leadership aborted the commit. Placement now sees a commit's load only when it is resolved. Any other split or transfer of
  the home range still restarts a commit, from its next chunk on.
- The simulation passed with the division of chunks turned off, because both sides of a split start on the same nodes and the left
  side resolved the right side's keys. A resolution now refuses a chunk that extends past its range, and that fails the tests.

## What remains

The reply comes before the resolution, which takes another 1.2 to 3 s per million keys. A statement that follows at once and reads
everything waits for it, so a chain of bulk statements gains less than each one's own time suggests.

A chunk's bytes pass through the log twice, and are compressed when they are flushed although they are deleted seconds later. For
rows of 530 bytes that compression was a fifth of the storage nodes' time; Pebble cannot turn it off for one key span.
`CREATE INDEX` scans, sorts and sends one after the other, on one thread. `ADD PRIMARY KEY` rewrites the table and all its indexes,
because rows are stored by their key, where PostgreSQL builds one index.
