# Manifests of the backup

## Problem

A restore learned the backup's content by listing every object and reading its directory. It could not know what it did not find.

- With one object missing, it exited with 0 and lacked a database and a row (test/bugs/backup/missing_object_is_not_reported).
- A copy of the store without `deleted/` returned deleted databases. For the same reason, a lost database and a deleted one looked alike.
- Restoring one database took 17.3 s with 42,400 objects. A week of 80 nodes has 12.6 million, which gives 85 minutes (inherited figures).

## Options

The counts in this table are calculated for 80 nodes, 1.2 million databases, 36,000 continuously written ones and a round of 4 s. Only the last option was built.

| Option | Why not |
| --- | --- |
| One manifest chain per range, linked through Raft | It needs a PUT per range and round, where a node now makes one for all of its ranges. Splits, merges and forced recoveries must each hand the chain over. |
| Fixed shards, each merged by one node from the uploads of all nodes | Every merger reads from every node, so its work grows with the cluster. |
| A periodic dump of each range, and the directories of all later objects | A dump every 5 minutes rewrites idle databases 288 times a day, and still leaves 6,000 directories per lookup, or 75,000 with 1,000 nodes. |
| A pointer from each extent to its predecessor | Retention moves extents, which breaks the pointers. A lookup is one sequential request per extent. |
| One root object that is overwritten | A key that is written every few seconds degrades a versioned bucket, and all nodes would contend for it. |
| **A set of records, in one log per writer** | Chosen. |

## Design

The manifest is a set of facts about database IDs: an upload, a deletion, the removal of an object as garbage, reported damage, and a checkpoint record. A reader takes their union.
Since no fact is ordered against another writer's, splits, merges and leader changes need no protocol, and a deposed leader can only add true facts.

| Question | Answer |
| --- | --- |
| Is an extent missing? | Its record is written after its object, and before the index or a client relies on it. The collector records a removal before it deletes. |
| Is a record missing? | Segments have consecutive sequence numbers. A failed write is replaced by the next, whose name covers both numbers. A [length marker](bugs/manifest-tail-is-lost-with-cluster.md) in another prefix counts them. It has replaced an empty segment that idle writers added. |
| Is a database missing? | A leader writes a checkpoint of each span that it leads, once per seventh of the window. The checkpoints must cover the key space. They also list the databases that are not uploaded yet, so a new store shows what it lacks. |
| Where is one database? | A segment's name has a 512-bit filter of its keys, and its blocks are sorted. A writer merges 32 segments into one, twice, from its own memory. |
| When does a log end? | When checkpoints of all of its keys, which [follow its last record](bugs/late-clock-drops-commits-from-manifest.md), have repeated everything from before the restore window. It is first replaced by an empty segment, so an interrupted deletion is no gap. |
| How is a gap repaired? | A verification names it in `repairs/`. A checkpoint that was read after that request names it too, and then makes it harmless for its span. That order is causal. |

A checkpoint reads the replicated extent index, so an upgraded cluster uploads no rows again.

## Measurements

`BenchmarkLookupInAWeekOf80Nodes` reads the 151,200 records of one continuously written database from a bucket in memory, with 30 ms per request and no limit on bandwidth, on four shared cores.
One generated day stands for seven, and only the five nodes of the database's group have full segments. It has no logs of collectors, checkpoints or query nodes, and restores no rows.

| Figure | Result, mean of 3 lookups in one run |
| --- | --- |
| Time | 1.08 s |
| Requests | 4,924 |
| Bytes read | 110 MB, which adds about 0.9 s at 1 Gbit/s |
| Objects of the manifest | 31,864 |
| Stored size | 14 GB, or at most 2.8 GB per node and week, for 450 continuously written databases per node |

With 10,000 empty databases on three nodes and a directory store, in one run, the manifest had 29 objects and 1.3 MB. A failover added 4 objects and 0.5 MB, and 10 idle seconds added none.
`backup verify` took 0.15 s, and the restore of one database 0.06 s. In another run of 75 s with five storage nodes, 9 kills and 5,095 writes among creations, deletions and snapshots,
none of 110 concurrent verifications reported a defect, and the restore had the cluster's databases, row counts and snapshot counts.

By calculation, a busy node adds 0.26 PUT, 0.25 DELETE, 0.25 HEAD, 0.06 LIST and 0.13 GET per second, and at most 2 reads per second while it verifies. It made 1.27 PUT per second before (inherited).
An idle database adds no request of its own. It costs one checkpoint record per day and leader, and its share of the verification.

## Wrong guesses

- An object's shard was random, so each collector's removals would have had keys of the whole fleet, and every lookup would have read all of them: about 7,000 segments. An object now goes to the shard of one of its databases.
- A cumulative filter in the name would bound a missing segment without a request, but fills up in a query node's log of deletions. It is in the footer instead.
- Verifying by extent would take 68 million requests per node. The verification reads each object once.
- A checkpoint's header cannot ride on its last extent: the collector may move that extent, and the header would be lost with it. It is an entry of its own, and the first verification took that entry for a reference to a removed object.
- Checkpoints repeat only what the index has. A snapshot whose index entries a forced recovery had lost disappeared with its log, which `TestSnapshotSurvivesTheLostIndexUpdateOfItsUpload` showed. Each collection now repeats such extents.

## Limits

- A store that loses a whole log, with its marker and its entries in the [registry](bugs/manifest-log-is-lost-with-cluster.md), looks like an earlier store.
- The scan of all directories remains. It reads the stores of formats 2 and 3, finds history from before an upgrade, and salvages the keys of a gap.
- Wall time still orders extents with a return to old disks, and deletions with the changes of another cluster. Removing that needs a history number that all nodes of a cluster agree on after a rollback.
- A forced recovery is recorded by its version, not by the IDs of the databases that it has lost.

## A deletion on a slow directory store

A deletion now also writes a manifest segment, whose key is deep, and a directory store synced each ancestor in turn. With flushes of 0.3 s, the `GET` of
unsynced_tombstone_confirms_deletion did not get its 404 in 2 of 8 runs, even after the 10 s timeout restarted at the tombstone. The ancestors are now synced concurrently. That case
then passed 16 of 16 runs, in a median of 15 s against 26 s.
