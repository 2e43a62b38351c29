# Multi-version storage: latest value in place, history by epoch

## Problem

Snapshots need old versions, and old versions need garbage collection. Three requirements pull against the usual layout:
a row that is updated 20,000 times a second must stay cheap to read and to scan past; an idle database may have no sweep;
and a replicated single-row write should cost about 50 µs of cluster CPU. Pebble costs about 4.8 µs per written key with
compaction (inherited figure), on each of three replicas, so every key written per commit costs about 14 µs.

## Options

These are counts on paper. The first and the last layout were later [measured](#versions-in-the-key-measured).

| Layout | Keys written for one updated row | Current read | Garbage collection |
| --- | --- | --- | --- |
| Version in the key | row, commit record, cleanup entry; later 3 deletions: 6 | seek; a scan steps over every version | replicated, per key, from a durable queue |
| In place, undo log per key | row, undo, commit record, cleanup entry; later 3 deletions: 7 | get | the same |
| In place, one undo record per commit | 2; later 1 deletion | get | replicated; but an old read follows a chain with one hop per update, and a split inside a database must cut records apart |
| In place, undo only in the leader's memory | row, commit record: 2 | get | none; but every leader move (which is what happens to a hot tenant) ends running snapshots, and a long dump needs unbounded memory |
| **In place, history in one key space per epoch** | row, undo, commit record: 3; an insert 2 | get | three range tombstones per node every 134 s, no replication |

## Decision

The last one. A history key starts with the epoch of the replacing version, so a node drops a whole epoch for all ranges at
once, and compaction discards whole files. Inserts write no undo: a latest version above the snapshot without history
means that the key was absent. Deletions are real Pebble deletions with their own history space, so a scan at an old
snapshot merges only deleted keys, and only if the index has had a deletion since the snapshot.

What it costs: history is kept for 10 minutes whether or not anyone needs it, and is not charged to the storage budget
(request units bound it). Replicas differ in their history spaces, so the consistency check leaves them out, and a range
snapshot carries the sender's floor.

## Versions in the key, measured

"Store versions in the key" builds the usual layout, and "Return to the latest value in place" removes it. It appends the inverted
version to each key, with a comparer that keeps Bloom filters and `NextPrefix` working, and uses the same row and scan caches. It has
no garbage collection, which favors it: that would add a replicated deletion per update, and a durable queue. The in-place side
includes the differences inside the record.

Three storage nodes and one query node on four cores (six for the noisy test), on a busy machine. The layouts ran in pairs, in place
first in the first three pairs and second in the last two. The columns list the runs in that order.

| | In place | Versions in the key |
| --- | --- | --- |
| Update by key, CPU µs | 340, 371, 393, 300, 388 | 400, 394, 413, 234, 481 |
| App mix at 8,000/s, CPU µs | 359, 342, 352, 349, 359 | 348, 366, 359, 347, 363 |
| Noisy test, viral writes, CPU µs | 444, 432, 420, 393, 431 | 437, 437, 418, 390, 426 |
| Noisy test, steady neighbors' p99 under viral writes, ms | 25, 29, 31, 39, 27 | 23, 31, 35, 39, 28 |
| The same under viral reads | 26, 26, 20, 12, 13 | 16, 17, 22, 5, 22 |
| Sum of 100 rows, one of them updated 3,000 times a second, ms | 0.91, 1.11, 0.79 | 0.79, 0.64, 0.81 |
| First row after 50,000 deleted ones, ms | 0.98, 0.74, 0.91 | 2.14, 2.35, 1.63 |
| `BenchmarkScanPastHotRow` (100,000 updates), with `Next`, ms | 15.3, 12.0, 11.7 | |
| The same with `NextPrefix` | 0.12, 0.11, 0.12 | 0.12, 0.12, 0.13 |

The app mix and the noisy test do not tell the layouts apart: the caches answer most reads, and the engine is a small part of a
write. Updates cost 5 to 24% more with versions in the key in four pairs of five. A queue's head costs twice as much, and would keep
doing so for the 10 minutes until its tombstones may go. So the layout stays, mainly because it needs no replicated collection.

The wrong guess was the premise that a value in place is cheap to scan past. Pebble keeps every overwritten value until a flush, and
`Next` steps over each. The other layout was 100 times faster there, only because it has to use `NextPrefix`; now both do. A reverse
scan still steps over them, at most a memtable's worth.

## Recent undo inside the record

The history key of an update is a random insert like the row's, and compactions rewrite it until its epoch ends. Packing the undo
of a log entry into one key would make it sequential, but an old read of a hot row would follow one link per update, and a split
would have to cut the records apart. Instead a record keeps up to 64 bytes of differences to its earlier values, and moves to history
as a whole when they no longer fit. A counter writes a history key about every seventh update, and a row that is updated a few times
never does. A recent snapshot also reads the row without a seek. With the other changes of that time, an update at 256 clients went from
278 and 240 µs to 187 and 171.

The price: a row that was updated stays up to 65 bytes larger, uncharged, and those bytes of its old values stay on disk until the row
is written again or deleted. A large change, such as a new JSON document, goes to history at once.

## Versions without a ceiling

The starting design issues snapshots below a replicated ceiling. Raising that ceiling is a Raft write, which would wake an
idle range for its first read. Here a snapshot is the range's highest applied version, and a version becomes visible only
through the home range's log, so a new leader is above everything without a ceiling. A two-phase commit's version exists
only in memory until its decision, which only the same leadership can write.

A first idea was to reject snapshots older than the node's floor. That rejects every snapshot of a range that has been idle
for ten minutes, as soon as someone writes. So the range's replicated state lists the highest version written in each
recent epoch (at most 8 numbers), and a snapshot is too old only if a write above it lies in a dropped epoch.

Versions are microseconds, but not of the wall clock: one `date -s` into next year would push every version, and every node
that sees one, a year ahead, and no history would expire until then. Each node counts monotonic time from the highest
version that it has seen.
