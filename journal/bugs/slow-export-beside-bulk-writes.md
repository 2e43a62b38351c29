# An export or a scan is slow beside bulk writes

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** On 8 busy cores without faults, extents of a database with bulk writes reached the store up to 11.6 s after their first change. One export that began
during leadership transfers took 148 s. A scan of 8,000 rows, whose median was under 1 s, twice ran into the client's timeout of 45 s or more.

**Cause.** There were two. A repeated run showed three scans that reached the timeout, and a lag of 12 s. The export of 148 s did not recur, so it is only presumed to have been a base image with the first cause.

- A scan passed a row that was inserted after its snapshot more slowly than a bulk writer inserts one. The row cost a point read, because a cached page has no undo, and then two new iterators per epoch to find
  that it has no history. That was 70% of the storage nodes' time for reads. A writer that appends in the scan's direction, as an update of an ascending index does, therefore stayed ahead of it.
  The suspected pass over deletions took 4%.
- An export of a split database makes dozens of requests in sequence. Each waited in the database's own queue for a slot, behind up to twelve of those scans.

**Fix.** A scan keeps one iterator per history space, and remembers the gap in it, so a run of inserted rows costs one seek. It reads the engine in place of a page with many newer rows.
The reads of an export have a scheduler share of their own. The node's background share was rejected, since one bulk export would then delay the small ones of all databases.

| Modelled cost of a row above the snapshot, in µs, forward | Before | After |
| --- | --- | --- |
| Inserted | 8.2 | 0.7 |
| Updated | 8.8 | 2.5 |
| Inserted, updated and deleted | 5.8 | 3.2 |

| Single runs of the checker, 200 s on 8 shared cores | Scans of 8,000 rows | Longest | Highest lag |
| --- | --- | --- | --- |
| Before | 384 | Over 45 s | 12.3 s |
| After | 867 | 11 s | 7.8 s |
| After, with leadership transfers and 2 ms of delay | 562 | 20 s | 7.9 s |

**Cost.** A database whose export is running can have two shares of a storage node's slots.

**What remains.** A reply restores at most 256 deleted rows, after its scan has stepped over all tombstones ahead. A cached page normally saves those steps. With a write to that page before each reply, a reverse scan of
40,000 rows that were deleted after its snapshot took 1.9 s, against 0.2 s forward, and one of 160,000 took 3.2 s.

**Tests.** `TestScanOvertakesTheInsertsAfterItsSnapshot`, `TestExportDoesNotQueueBehindTheScansOfItsDatabase`. `TestScansReturnTheirSnapshotsFromTheHistoryOfSeveralEpochs` checks the results.

## The checker on an overloaded machine

At `1ecae8b`, a run of the checker without faults (seed 302, ranges of 256 KiB) shared 32 cores with 14 to 30 other test clusters. It failed: 14 samples of the lag were 10 s or more, of which the three
printed ones were 10 to 11 s. `bank` had 16 stalls of 3 to 23 s, and `append` one of 18 s. No commit was lost. [Each upload flushed the engine](uploads-flush-the-engine.md).

The reverse scan was no cause: it was the fastest of the nine reads, with at most 2.5 s. Forward scans of the index on `balance` reached the client's timeout of 45 s. Each bulk update moves half of that index's entries ahead of such a scan.
With the fix they take up to 9 s, and beside 32 busy loops up to 42 s, at a median of 0.4 s. The tombstones under "What remains" are the presumed cause, and [a reply now bounds them](reverse-scan-starves-beside-updates.md).

Earlier runs of 4 minutes, none of which lost a commit or gave a wrong answer:

| Commit | Faults | Committed operations | Backup lag above 10 s |
| --- | --- | --- | --- |
| `04c18eb` | None | 207,184 | Once |
| `3f679b3` | 12, with 2 ms of delay | 209,833 | Up to 137 s for one database |
| `30d445a` | 27 from two injectors, with 1 ms of delay | 211,067 | No |
| `ccd6662` | 31 from two injectors, with 1 ms of delay and MinIO | 287,175 | No |
| `47a3836` | None | 257,610 | Up to 14 s |
