# Background work that grew with the cluster

## Problem

The backup's manifest and the observers of disk versions were built after the last run of many machines, and no large cluster had run with a backup.
`test/scale/many_nodes.py` measured each process and each class of request to the store. The median node's work was flat. The oldest node's was not:

| At `3b01af3c`, under load | 30 nodes | 100 nodes |
| --- | --- | --- |
| Write calls per second, median and maximum | 43, 123 (a busy leader) | 39, 209 (the oldest node) |
| Descriptors, median and maximum | 50, 121 | 49, 259 |
| Bytes of the registry that a node read while the cluster formed | 274 | 1,247 |
| Bytes of listings of segments, per node and second | 548 | 1,654 |

## The registry of manifest logs

Each new log read every object of the [registry](bugs/manifest-log-is-lost-with-cluster.md), and wrote their union. Concurrent writers each left a copy, which the next ones all read.
Nodes start their logs together in a new or upgraded cluster, and so rotate them together each day. Large commits wait for those uploads.

One run each, in virtual time, with 30 ms per request and starts spread over 4 s:

| Writers | Before: requests, and KB read, per writer | After |
| --- | --- | --- |
| 30 | 12, 0.7 | 12, 0.6 |
| 100 | 18, 4 | 18, 4 |
| 300 | 35, 30 | 28, 16 |
| 1,000 | 145, 522 | 31, 23 |
| 3,000 | Did not finish in 4 minutes of real time | 33, 25 |

| Option | Finding |
| --- | --- |
| One registry per shard | Not built. It divides the growth by 64. In a small cluster each log would be alone in its shard, with one copy and no record of its length. |
| Random delays before a log starts | Not built. They delay uploads, and a delay that suffices for 3,000 writers exceeds the 10 s of lag. |
| **A writer merges the registry with a chance of 64 KiB divided by its cost, and otherwise adds an object with only its log** | Chosen. The format is unchanged, and a registry of a few hundred logs is always merged. |

After 3,000 starts the registry had 9 to 16 objects. The cost is that in a large cluster a new log has one copy in the registry until the next merge, where it had a second one after the next start.

## Observers of disk versions

Every node that wrote called the three oldest nodes twice a second: by calculation 6,000 calls per second and 3,000 connections on each, with 3,000 nodes.

| Option | Finding, by argument |
| --- | --- |
| A longer interval in a larger cluster | It widens the time in which a restored disk goes unnoticed. |
| The nodes with the next lower IDs | If failure domains join one after another, a whole domain picks the same node of the previous one. |
| **Rendezvous hashing, beyond the oldest 64 nodes** | Chosen. Smaller clusters keep their observers, and query nodes still learn the directories' versions from the directories. |

Joins now replace observers, and an outdated version would confirm an old disk. So a node erases its version at a former observer, after that has checked its disk.
An older node that returned to a failure domain left such a version behind before, too.

## The first verification

Each pass lists the logs of all nodes. Later passes pause for a second per segment, but all first passes began a minute after the start. They are now spread over a second per node.

## What still grows

These come from reading the code, and were not measured.

- Retention has 64 shards, and a collector reads and deletes one object at a time. At 30 ms per request, it keeps up with about 2,000 continuously writing nodes.
- Every node publishes its route changes to three directories, and holds the whole membership.

## Failures

300 processes on four cores did not form a cluster, whether they started together or at three per second. They need about half of those cores when idle. Starved nodes reported
themselves as slow, and their replicas moved again. That says nothing about 300 machines.

The first soak offered 1,000 operations/s and as many viral ones to two cores, which saturated them, and 0.03% of its first round failed. It was restarted with 400 of each.
