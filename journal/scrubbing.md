# Scrubbing, and the repair of corrupt replicas

## Problem

Nothing read idle data, so corruption could collect on all replicas unnoticed. A read of a corrupt block ended the node, which restarted as healthy and
exited at the next read (`test/bugs/operations/corrupt_block_is_never_repaired`). With one flipped bit on each of two nodes, unrelated tenants stalled for 3.5 to 8.6 s (inherited).

## What happens to the replica

| Option | Verdict |
| --- | --- |
| Remove it, and add a learner | Two corrupt replicas of three leave no majority for that change, and the data is deleted before its replacement exists. |
| Make it uninitialized, with its term and vote | It forgets acknowledged entries, and could elect a leader that lacks them. |
| Keep the Raft member, and distrust only its keys | Chosen |

Commands are evaluated batches, so applying one reads nothing. A quarantined replica can therefore vote, append and apply, and every quorum stays. It may
even win an election, as it must if it alone has the longest log. It then serves nothing, and hands over. Only a split reads keys; one that hits corruption quarantines both sides.

The replica applies entries while it receives its snapshot, so the snapshot is older than its state. The installation lowers the applied index, and the log replays the rest.
It is refused if the range's structure has changed since, or if the log no longer has those entries, and no compaction of the log overlaps it.
Pausing the application instead would have delayed membership changes and merges.

## What happens to the table

These were judged from Pebble's source, and only the last was built.

| Option | Verdict |
| --- | --- |
| Install snapshots, and let compactions drop the table | A compaction reads every input block, also under a range tombstone. Pebble repeats a failed one from level 0 at once. An ingestion's overlap check reads the block too. |
| Excise the table's span | It deletes that span in all levels and in open snapshots, before any replacement exists. A table of level 0 can span every range. |
| Excise the block's span | Pebble seeks in the table for the new bounds, which can read the block. |
| Overwrite the block with a valid one of the same length | Chosen. It destroys only unreadable bytes, and Pebble's cached index stays right. |

The index gives the block's bounds, so usually one range is replaced. A block that crosses two spaces counts for all ranges of the node.
Damage outside the data blocks, or in a block too small for a placeholder, takes a placeholder for the whole file. Pebble has no call that evicts an open table, so the node then reopens its engine.

The quarantine is flushed before the patch, because a patched table no longer fails its checksum. Before that, the corruption itself is the durable record.
A node quarantines a replica only after a peer has read its own whole replica, and confirms nothing that it knows to be damaged, so the last of three keeps its copy without any log entry.

## Copies of the damaged keys

Snapshots alone [lost a block](bugs/quarantine-discards-readable-copies.md) when three replicas were corrupt in different blocks.

| Option | Verdict |
| --- | --- |
| Only verify the peer before a quarantine | Nothing is lost, but nothing is repaired, and the compactions of three nodes fail. |
| The leader rewrites the damaged keys through the log | Not built. It needs a barrier against running commands, and a leader that can read those keys. |
| Any peer sends those keys at its applied index, and the node replays its own log from there | Chosen. Commands read nothing, so the replay is idempotent, and one batch makes it atomic. |

This is tried first, because it moves kilobytes and keeps the replica in service. The quarantine remains for copies above 1 MiB, and for a replica that lags or whose split has read corruption.
In one run of seven rounds of corruption on one to three nodes, beside 28,783 writes, no statement failed, the slowest took 2.4 s during restarts, and every row matched on every leader.

An independent test found two errors in the choice of a copy. The last answer replaced the others, so a slow, lagging peer prevented the repair; a usable copy now stays.
A bulk write that was applied just before the patch could outdate the copy, and the replica was then quarantined without a confirmation; the sources are now checked again after that write.

## The scrubber

An iterator would fill the block cache, and skip filters and shadowed blocks. Buffered reads would verify the page cache and not the disk, and `POSIX_FADV_DONTNEED` would evict
pages that queries use. The scrubber opens each table itself, with `O_DIRECT`, and calls `ValidateBlockChecksums`.

One run of 8 s read 63.4 MB for 155 ms of CPU time, which is 2% of a core. `fincore` showed no resident page of the tables before or after it.

Four nodes on three cores and one shared disk held 400 databases of 600 kB. After a restart with a cold page cache, each got one login and query, at 40 per second in an open loop. The runs alternated on a busy machine,
and compilations overlapped the first two. They show no effect above that noise.

| Scrubbers | p50, ms | p99, ms |
| --- | --- | --- |
| Idle | 15.7, 11.9, 12.2 | 76.6, 17.2, 24.2 |
| Three reading | 13.6, 12.6, 11.7 | 67.4, 29.0, 21.0 |

In one run of `test/bugs/operations/corruption_on_two_nodes_is_repaired`, the slowest of 534 inserts during both repairs took 15 ms. Both nodes had just restarted, so
that figure probably includes no failover.

## A wrong guess

The first placeholder deleted the previous block's separator at sequence number zero, which sorts after every other version. All scripted tests passed.
`TestRandomCorruption` panicked within 2 s: the separator can be a real key, the last level zeroes its sequence number too, and a compaction requires those to decrease strictly.
The key is now the separator, two zero bytes and the table's number.

## Limits

- Corruption of the Raft log, the manifest or a node's own keys, and any I/O error, still stop the node.
- While a last copy stays corrupt, its table is not patched for any other range either. A compaction that needs the block [waits for the patch](bugs/corrupt-last-copy-stalls-compactions.md).
- Damage that follows a peer's verification can leave a corrupt last copy beside quarantined ones. They repair it only with copies of at most 1 MiB.
- An intact replica that lags beyond the retained log [cannot repair](bugs/lagging-replica-cannot-repair.md) a block that is corrupt on both others.
- A table is patched only after peers have verified all its ranges. That can take long for a table of level 0 with a corrupt index.
- Pebble repeats the initial collection of statistics while a table's footer or properties are corrupt. That was a busy loop until the error callback slept for 100 ms.
- Two nodes can reopen together, and a node reopens once for each table that it replaces.
- After a compaction has read a corrupt block, Pebble avoids its inputs below level 0 for five minutes, even once they are patched.
