# Where the range map lives

## Problem

A router whose cached replicas have all moved, and a query node that has just started, need the range map from
somewhere. The starting design kept descriptor hints under `/system`, and also required the data path to keep serving
while the system range is down.

## Options

These were compared by reasoning, not measured.

| Option | Finding |
| --- | --- |
| Hints in the system range | Every split, merge and move costs a second replicated write, and someone must repair the hint after a crash between the two. Leader changes are too frequent to store, so an idle database's first query pays a redirect two times in three. A query node that starts while the system range is down serves nothing. |
| Gossip the descriptors | Background traffic per node grows with the cluster's rate of change. |
| Ask every node on a miss | Needs no state, but costs one call per node in the cluster. |
| Soft state on a few nodes | Chosen. |

## Decision

The live nodes with the lowest IDs in three failure domains are directories. A directory is only that node's own routing cache, into which
every node publishes the routes of its replicas: on a change, and in full when gossip shows a new directory or a new
start ID. An idle cluster publishes nothing. Query nodes ask one directory per second for the changes since their
cursor, so their leader hints are fresh too. Routes carry their nodes' addresses, so query nodes do not gossip.

The system range is left with two sequences, for node and range IDs. There are no node records: gossip and the
descriptors say the same, and the replication layer's peers, not the system range, remember disk watermarks, because
after a crash of every node no range is available until nodes have voted.

The cache is an interval map in which the highest generation wins per key, copied on write. A property test compares it
with a per-key array under random insertion orders. `TestDataPathServesWhileSystemRangeIsDown` starts a new client with
the system range down.

## Cost

A new directory receives three reports per range at once, and holds one connection per publishing node until it is
idle. After a restart of the whole cluster, a node that stays down appears in `node list` without its address.
