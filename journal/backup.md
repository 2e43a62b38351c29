# Continuous backup

## Problem

Snapshots, restores to any time of the last 7 days and the recovery of a lost fleet all need past states. Version history could not supply
them: it expires per node after 10 minutes, drops bypass it, and versions have no wall time. The limits were a lag of 10 s, 5% of the app
mix's CPU time and p99, no work for an idle database, and no effect of an unreachable store on commits.

Options without figures were rejected by reasoning, and not built.

## Where the changes come from

| Option | For | Against |
| --- | --- | --- |
| Tail the Raft log | No extra write | Entries are Pebble batches with undo records, intents and reclamation, so commits must be reconstructed from them. One log serves all of a node's ranges, so an unreachable store would stop its compaction. A replica that starts from a snapshot has no log, and splits and merges need cursors across logs. |
| Buffer applied commands in the leader's memory | No extra write | A crash loses the buffer. The next leader must scan every active database for newer versions, and has no wall times. |
| Replicated keys that the upload deletes | Survives every leadership change | A deletion per commit, or range tombstones, which slow every iterator. An outage grows the disk without bound. |
| **Replicated keys in the history epochs** | The same, and expiry is free and bounds the disk | One more key per commit. An outage above 10 minutes leaves a gap. |

The mark of a pending upload is in the usage record, which most commits write anyway.

A split database is exported by its home leader, which pulls the resolved chunks from the other ranges. Had each range uploaded its own, every
reader would have to prove that it has all ranges' extents up to a version, through splits and merges. With the pull, an extent is complete
for an interval of versions.

Sequences outside the home range have no order with commits. Logging them at home would add a replicated round trip to `nextval`, so an export
samples them, which can only skip values. A sequence can advance between a split and a merge with no export in between, so the split
itself marks the database.

## Copying against copy-on-write

[restore.md](restore.md#copying-against-copy-on-write) measures both in the cluster. In the store, a clone or a restore gets a base image of its own. Sharing the source's extents would save that upload, but deleting the source would
then need reference counts, and a tombstone would no longer cover exactly one database. A 5 MB clone of a snapshot took 119 to 195 ms in five runs on six cores, with the flush.

## Finding a database's extents

Objects are shared, so a restore needs an index. Listing the store would read the fleet's objects, and back pointers would cost one
sequential request per extent. The index is therefore in the home range. It is redundant with the objects' directories, which a fleet restore reads.

Keeping each shared object while half of it is needed looked simplest. But pruning one busy database's chain releases an extent in each of
hundreds of objects, and each would need a review. Copying what outlives the window into an archive, once, confines reviews to a few large objects.

## Measurements

Unless noted, these are from reserved cores of a machine that was otherwise saturated, where identical runs differ by up to 13% in CPU time.

| Change | Before | After |
| --- | --- | --- |
| S2 in place of Zstandard | Exports during a 200 MB load took 5.7 s | 0.5 s of samples in `exportChanges`, in the first 13 s of that load. The two measures are not the same. |
| No read for the base image of an empty creation | It scanned every later row: 31 ms at 5 MB | None |
| A table boundary around the large chunks' space | A load of 1.5 million rows: 11.1, 11.7, 12.1 s | 11.6, 11.9, 12.9 s. Not kept. |
| Recording uploads in key order, so that they share Raft entries; the warm-up also grew from 5 to 10 s | App mix: +6.2, +10.9, +5.9% CPU; p99 +48, +72, +23% | +4.5, +3.1, +0.7%; p99 +10, +57, -4% |
| Spreading a round's exports over up to 1.3 s | | Not measured by itself |
| Large images wait for 30 rounds, and do not read ahead | Four images after a series of bulk statements, on three of four cores for a minute. They took 12% of the leader of 40,000 inserts/s, which fell to 34,000/s. | The next row's first figure |
| Such an image pauses for three quarters of the time, and a node reads one at a time | 0.45 cores for 7 s after a load of 300 MB, on shared cores | 0.13 cores for at least 19 s |

At 15,000 operations/s on eight cores (`cea09aa`), the app mix's p99 was 109 to 565 ms without the backup and 31 to 440 ms with it, which showed only
saturation. docs/benchmarks.md therefore measures half of that load.

A fleet of 100,008 databases was restored in 16.7 s at `521c192`, on 20 shared cores.

## Snapshots of a lost cluster

A snapshot's creation and deletion are logged changes, which each object's directory repeats. The whole list in every entry would have grown with the square of
the snapshot count, so only a base image has it. A snapshot's version precedes its own change, and is readable without that upload.

Versions count from a cluster's start, so those of two clusters have no order.

| Option | Finding |
| --- | --- |
| Raise the new cluster's versions above the old one's | The jump would expire all old versions and change logs of a cluster that already serves. |
| Refer to the old cluster's objects | They could never be removed, and no collector would release them. |
| One image per snapshot | A thousand snapshots of 5 MB would take 5 GB. |
| **Renumber the snapshots from 1, and copy the changes between them** | Linear in the bytes that the snapshots retain. It reads the directories twice, and writes one archive per database that has snapshots. |

## Wrong results that were fixed

| Result | Cause | Fix |
| --- | --- | --- |
| A deleted database returned after an outage of the store | The deletion was acknowledged after 2 s without a tombstone. | 503 until the store has it. Refusing the deletion would have kept an abusive app online, and writing the tombstone first would lose a database whose deletion then fails. |
| A restored sequence was behind its rows | Samples and base images read its current value, also after a `setval` had lowered it. One range was affected too, through a late image. | `setval` has a version and keeps history. Outside the home range that costs one more round trip. |
| The same, after undoing a restore | The replaced rows were reclaimed after 5 minutes of an outage, before their sequences were sampled. | They stay until the upload. No further restore succeeds in the outage, which bounds the space. |
| A split database's backup lost its cursor, and its usage was reset | A sequence in another range wrote the usage record when its value changed in size. The test of `setval` found it. | Only home writes that record. |
| A fleet restore passed its timestamp | Only a chain's last extent was cut, but an overlapping one could follow the right one. | The chain ends with the first extent that passes the timestamp. |
| `57P04` or 404 after restoring a recovered database | Its ID, a version of the lost cluster, was compared with incarnations. | The header stores the first local incarnation. |
| One corrupt directory stopped a collection or a fleet restore | | Both skip and report it. |

## Lag under bulk writes

The [final check](independent-check.md#the-final-check) has a database that rewrites up to 20,000 rows about once a second, in ranges of 1 MiB. A fleet restore
returned a state of it that was 105 s old. Only a comparison of table digests showed that; the databases that measure the loss write too little.

Of 178 goroutine samples of exports on lagging nodes, 102 were in the optional base image of `continueChain`. Its size test used the current usage, but it read an old version
across deleted rows, and the cursor waited for it. 38 were reading logged chunks, one per round trip, and 38 listing chunks and sequences, one range at a time.

`350f442` reads chunks and ranges in parallel, and `96b8d43` leaves a split database's optional image to a separate job. They were measured only together. The table has the highest
`lag_seconds` of any node, sampled every 2 s in one run per commit.

| | `d455f7c` | `96b8d43` |
| --- | --- | --- |
| Faults of single nodes, in the first 90 s | 59 s, and growing | 8 s |
| A partition of 12 s that divides the ranges' majorities | 77 s, and growing | 15 s |
| An outage of the store for 15 s, and then a power loss of all storage nodes | 148 s | 34 s |
| A rolling restart, an added node and a drain | 132 s, and growing | 7 s |

The write rate at which one database's backup now falls behind was not measured. A new leader of the home range still repeats its predecessor's unfinished export.

## Wrong guesses

- Base images seemed cheap because they are proportional to the changes. They are read at an old snapshot of a table that is being
  rewritten, which costs a history seek per row.
- Compression, not reading the log, limited an export.
- The first fleet restore appeared to hang in listing its databases. The test's check for duplicates was quadratic.

## Left

- A bulk load stores each row three times: as an intent, as a row and in the log. Logging only the key interval of a chunk of inserts, and
  reading the rows at that version, would remove the third.
- Extents are not merged, so a database that changes in every round keeps 151,200 index entries.
- A fleet restore does not carry the restore window over.

## Retention on the unchanged binary

An independent tester (a model) of the operator's tools ran b8828e1 for 136 minutes with a restore window of one hour, under light load and occasional restarts:
15,648 commits, 14 restores and 1,281 clones. After each of three collections that deleted objects, its checks of snapshots, timestamps, a fleet restore
and the bytes of deleted databases passed. The collector has changed since, and that run has not been repeated.
