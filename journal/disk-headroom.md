# One figure for a disk's headroom

## Problem

A bulk load filled one disk of 8.4 GB, and its node exited (inherited). Three modules had a reserve each: writes stopped at 3.1 GB free, offers at 0.84 GB and snapshots at about 0.3 GB.
None counted the compaction debt, which was 3.3 GB. Writes followed the majority's level, so one full follower kept receiving them.

## Decision

`headroom.Meter` subtracts one reserve, the debt and the accepted replicas from the free space. Every threshold is a third of the reserve from the next, and heartbeats carry the figure.

| Question | Options, by argument | Choice |
| --- | --- | --- |
| What does the debt do to writes? | Refusing them would fail a healthy load, since the debt ends by itself. | Large writes wait, through the congestion flag that peers already obey. Only used space gives `53100`. |
| Which debt? | Pebble's estimate stays above zero at rest, so a writer could wait for ever. It also counts a byte once per level. | The estimate while a compaction runs, up to the size of the tables. |
| How large is a reservation? | Twice the range's size, beside what its snapshot has written, would refuse writes during an accepted repair. | An offer needs twice the size, and reserves it once. |
| Whose disk stops a write? | Any voter's would let one disk that something else has filled stop the range. Dropping a full follower's appends would keep deletions from it. | Any live voter's stops heavy writers, and a majority's stops light ones. The replicas leave a node without headroom, which ends the refusal. |

A move for balance leaves a margin of 1 GiB, so that a node does not take a replica and give it away again.

**Cost.** In a cluster with no spare node, one nearly full disk now refuses the heavy writers of its ranges. Before, its node exited, and they continued on two replicas.

**Still open.** Light writers and deletions follow the majority, so enough of them can fill a follower whose replicas have nowhere to go.
In `test/bugs/containment/light_writes_fill_follower_disk`, a follower with 150 MiB free exited after 116 databases had each inserted 500 kB.

## Measurements

`test/bugs/containment/bulk_writes_fill_follower_disk` inserts rows of 500 kB while one follower has about 850 MiB free of 2 GiB. At 83917fea that node exits. Now the writer gets `53100`,
and a neighbor's insert succeeds. The wait for compactions has only a unit test, and the move of replicas only one in the planner's model. The load that filled the disk of 8.4 GB was not repeated.
