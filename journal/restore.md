# Loading a state: restores, clones and templates

**Problem.** A database must take a past state atomically and under traffic, in one range or many, and a new one must start as a copy.

## Options

The first was rejected from reading the code, without a measurement.

| Option | Finding |
| --- | --- |
| One transaction that writes the difference | Sessions would survive. But a restored table has the index ID that a pending task is about to reclaim, the transaction must wait for idle writers, sequences are outside it, and it is limited to 8 GiB. |
| Copy-on-write | A clone's name hashes to another range, so each read would go to two ranges, and a deleted source would have to keep its rows. See the measurements below. |
| Copy into a new incarnation, and switch the header | Chosen. Deletion had already made every cache and lock table safe against a change of incarnation. A restore is a deletion and a creation in one log entry. |

## Copying against copy-on-write

The prototype is commit `c9dd78d`, which a later commit removes. It was built after copying had been chosen, to test that choice. Its clone is an empty database over the source at one
version; a read asks both at once and merges the results. It works below SQL, and neither stores the reference nor retains the source's old versions, which favors it.

`go run ./cmd/overlay-benchmark` at that commit runs against `baltradb dev`. Each clone changes 1% of its 250-byte rows, and every answer is checked. Three runs on six
reserved cores, with a disk that others shared:

| | Copy, 5 MB | Copy-on-write, 5 MB | Copy, 100 MB | Copy-on-write, 100 MB |
| --- | --- | --- | --- | --- |
| Clone, ms | 48; 56; 64 | 1.8; 1.9; 3.4 | 934; 1,434; 1,273 | 7.1; 5.9; 4.9 |
| Point reads of 64 clients, thousands/s | 78; 83; 83 | 49; 43; 49 | 67; 58; 73 | 57; 38; 48 |
| Reads of 20 rows, thousands/s | 53; 55; 61 | 39; 32; 32 | 71; 42; 62 | 39; 39; 42 |
| Whole scan, ms | 15; 17; 17 | 16; 16; 22 | 199; 312; 277 | 336; 248; 229 |
| Deletion of the source until its rows can be reclaimed, ms | 1.9; 2.2; 3.4 | 60; 56; 45 | 3.6; 2.8; 7.2 | 1,032; 1,164; 1,008 |

Copy-on-write saves a typical database about 55 ms once, against a target of 500, and then costs 30 to 40% of its read throughput for life. Deleting the source
repeats the whole copy for each clone. All apps of one template would also read from one range, and a filter in storage would need the clone's keys. Copying stays.
Copy-on-write would win for short-lived previews of databases above about 40 MB, where a copy takes over 0.5 s.

## What the new incarnation needed

- **No split inside staged rows.** The newest incarnation sorts next to the header, so a split there would separate the live catalog from
  home. `ChooseSplit` omits those keys. A clone has no header, and splits freely.
- **Incarnations only increase.** Otherwise an abandoned load's range boundary could precede a later catalog. A name therefore has one load, and
  any creation, restore or deletion aborts it. Superseding, unlike refusing, also lets a client retry at once after a query node's crash.
- **Late chunks.** A delayed duplicate could overwrite a later commit, or leak after the reclamation. Home checks its task. Any other range
  refuses a chunk once it has seen a higher version than the loader has from home. No clock decides that; the 30 s lease only starts the cleanup.
- **Scans of replaced rows.** A shared home range reclaims them without raising its threshold. If it then split, a running scan would have found
  them absent. The coordinator now asks home when home no longer holds its incarnation. That missed a coordinator with an outdated range cache, as a
  simulation seed showed later with 12 of 18 rows. The right side of the split now refuses such a read by itself.
- **Range sizes.** A split between databases took their sizes from the usage records, which omit staged and deleted rows. It now measures those.
- **Templates.** Home gives an export a token that any proposal resets, so a query node revalidates its cached copy without reading a row. A version
  would not do, because `setval` takes none. The cache's own gain was not measured.

The history check found one fault: a two-phase commit that a restore overtook at its decision reported `57P04`, as if the database were deleted.

## Sessions and passwords

Closing every session at a restore can cut off the reply to a commit. Closing none fails one request on each pooled connection. So only those
that have idled for a second are closed, and storage refuses the others' next statement.

SCRAM announces a salt before it knows which password the client has. The two passwords therefore share one, a database keeps it across password
changes, and the server runs both exchanges with one nonce.

## The missed 100 MB/s

| Experiment | Machine | MB/s of a clone |
| --- | --- | --- |
| As built: 12 chunks and 1 MiB of log in flight | 32 quiet cores, 408 MB | 55, 62, 69 |
| 32 chunks and 4 MiB | The same, alternating | 65, 67, 62 |
| As built | Six cores of a busy machine, 204 MB | 61, 58, 66 |
| 48 chunks and 8 MiB | The same | 69, 69, 58 |
| No delay for a congested engine | The same | 68, 81, 74 |
| Data directories on tmpfs, with the backup | The same | 61, 70, 80 |

The first guess, the window, was wrong, and it stays at 1 MiB because it bounds the neighbors' wait. The delay stays too, since a write stall would stop every tenant.

On six cores the loader waited for storage during 55 to 97% of a copy. A chunk took about 0.1 ms to evaluate and 8 ms to replicate, and each node's
log writer was busy for 60% of the time. System calls had 41% of the storage nodes' CPU time; flushes had 22%, log writes 16% and the Raft loop
14%. Each byte goes through the log, the memtable and a flush on three replicas. Ingesting sorted tables would skip two of those steps; it was not tried.

### Compressed log entries

That disk wrote 245 MB/s with syncs, and three logs shared it. A batch repeats the database's prefix in every key. The leader therefore compresses entries of 32 KiB to 1 MiB with S2
(`c571bb3`), which took 3% of the storage nodes' CPU time. It pads them to a quarter of their size, because Raft's limits count an entry's bytes.

| 408 MB, 32 quiet cores, alternating | Before | After |
| --- | --- | --- |
| Clone, MB/s | 53; 73; 65 | 76; 75; 82 |
| Clone of a snapshot, MB/s | 48; 58; 61 | 61; 67; 63 |
| Restore, MB/s | 57; 64; 56 | 70; 60; 67 |
| Neighbors' p99 during the clone, ms | 23; 21; 21 | 14; 22; 13 |

On six cores and tmpfs, a clone of 204 MB then reached 102 to 113 MB/s. Flushes had 26% of the storage nodes' CPU time, reading the source and the base image 12%, the Raft loop 11%, the
memtable 10% and log writes 3%.

### Across a network

Two runs each of 100 MB in `baltradb testbed --round-trip 5ms`, on six cores and tmpfs:

| MB/s | Clone | Clone of a snapshot | Restore |
| --- | --- | --- | --- |
| As built | 41; 40 | 36; 52 | 56; 52 |
| 24 chunks and 3 MiB in flight. Not kept, since neighbors would queue behind three times as much. | 45; 45 | 68; 67 | 63; 68 |
| 12 pieces of the source read ahead, in place of 4, which gave 39; 41. Not kept. | 44; 42 | | |

A snapshot took 36 to 42 ms there while it waited for the request that starts its upload, and 25 to 30 ms without that wait.

One run used six storage VMs of four cores and five query VMs of eight, with TLS and one MinIO server. Their tunneled network gave the app mix a median of 9 to 13 ms. The medians for 5 MB
were 57 ms for a snapshot, 0.38 s for a clone, 0.52 s for a clone of a snapshot and 0.84 s for a restore. Three clones of 204 MB with their checks did not end before
the run's timeout, which left them less than 70 s. The logs had no warning, and no profile was taken.

## The missed 20,000 creations per second

Hashing the password had 83% of a query node's CPU time, about 0.7 ms per creation; [password-iterations.md](password-iterations.md) says why it stays. Copying the template had 3%, and
the three storage nodes together used half as much time as the query node. So 20,000/s needs about 26 cores. One 32-core machine, which also ran the client, reached 10,400 to 11,300/s with 512 concurrent
requests; an earlier commit reached 5,900 to 9,700/s with 128. Those VMs reached 9,400/s in one burst of 1.6 s, which included the TLS handshakes of up to 768 connections. A longer run there timed out
while it checked and deleted its databases, and the MinIO machine's load average passed 500.

## A snapshot waits for its upload

At first a snapshot only started the upload of its commits. An outage of the store that began during that upload, and outlasted the change
log's 10 minutes, then lost an acknowledged snapshot. The same held for the snapshot that undoes a restore.

| Option | Result |
| --- | --- |
| Start the upload and return | Loses the snapshot in that case |
| Keep history while the store is down | Not built. It only moves the limit to a full disk, which stops commits. |
| **Wait for the upload** | No loss. A failed upload gives 503 and deletes the record. |

One run each of `workload restore --megabytes 5,60 --repeats 3` on six cores. The worst of three is the snapshot that follows the load at once.

| Snapshot, median and worst, ms | 5 MB | 61 MB |
| --- | --- | --- |
| Without the wait | 9, 11 | 4, 4 |
| With it | 19, 105 | 13, 619 |

So the target of 50 ms is now missed right after a bulk write, by the time of its upload at about 100 MB/s. Restores took the same time within the variation.

On a quiet machine, alternating with the runs in docs/restore.md, `ca9083a` took 2.3 to 10 ms for the snapshot after a load. It cloned 408 MB at 41, 66 and 61 MB/s, and restored it at 40, 60 and 53 MB/s.
The figures just before the wait follow.

Three runs of a draft of `0dbebe2` on a quiet 32-core AMD EPYC machine, with three query nodes and `--megabytes 5,400 --repeats 1`:

| | Target | Runs |
| --- | --- | --- |
| Snapshot, either size | 50 ms | 2.6 to 5.6 ms |
| Clone of 5 MB | 0.5 s | 0.07; 0.08; 0.07 s |
| First clone of a new snapshot of 5 MB | 0.5 s | 0.18; 0.17; 0.17 s |
| Restore of 5 MB | 0.5 s | 0.09; 0.10; 0.09 s |
| Clone of 408 MB | 100 MB/s | 76; 75; 82 MB/s: **missed** |
| First clone of a new snapshot of 408 MB | 100 MB/s | 61; 67; 63 MB/s: **missed** |
| Restore of 408 MB | 100 MB/s | 70; 60; 67 MB/s: **missed** |
| 10,000 creations from a template of 3 KB, with `--concurrency 512` | 20,000/s | 10,394; 11,291; 10,574/s: **missed** |
