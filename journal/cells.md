# Cells: primaries, and steering by a generated map

## Problem

Every query node talked to every storage node, and every storage node led ranges, so few messages shared a packet or a log write. An unsafe prototype took the app mix from
314 to 232 µs and from 3.8 to 1.9 socket writes, with one leader and few connections (inherited).

## Placement

| Option | Finding |
| --- | --- |
| A fixed set of three nodes per primary | In a group of five, one node is in both sets and holds twice the data. |
| A fixed primary, with followers by replica count | A primary has several quorum followers. |
| **A fixed primary and secondary, with the third replica by count** | In the model, 20 nodes hold 18 to 22 replicas. An existing group of five moves 0.24 of its replicas. |

The first two were rejected by argument. The layout stores the cells, so that a join changes no other group's roles. A primary above `--primary-ru-per-second` sheds leaderships, because otherwise one node would
bound its cell's throughput. The default, one core of metered work, is an estimate for four cores. An isolated database prefers a node of no cell.

**Failures in the model.** A move toward a cell replaced a dead voter, and so put two replicas in one failure domain; it now needs a settled range. A group that grew kept one node
in two roles, with 29 replicas beside 14. Removing such roles in one pass made the layout change again with the same members, which the property test found.

## Steering

The affinity port is now the top of the keyed hash, so it depends on no layout. The map orders the ports by cell, and cuts them into one equal part per query node.
It is computed on request, so no node has background work for it.

| How a viral database spreads | Finding, by argument |
| --- | --- |
| Three nodes for every database | It triples the cached copies, and is still a limit. |
| A map with the hot databases, which the balancer polls | Each poll asks every storage node. |
| The port's connection count | At 500 connections per port, a viral pool does not stand out. |
| All new traffic leaves a busy node | HTTP traffic would oscillate between nodes. |
| **The balancer lowers a busy node's share multiplicatively, and raises it additively** | Built, and tested through HAProxy 2.6. No Lua runs per connection. Open connections do not move. |

## Measurements

Four cores of a shared machine, with the read cache on, in three alternating runs. That is below the load of the event loop, and a fifth of the fleet's load per storage node.

```sh
baltradb testbed --storage-nodes 6 --query-nodes 2 --network-threads 1 baltradb workload fleet --databases 300 --active-percent 50 --rate 6000 --warmup 6s --duration 5s
```

| Variant | CPU µs per operation | Write calls |
| --- | --- | --- |
| `--primary-ru-per-second=-1` | 339, 338, 349 | 4.46, 4.61, 4.56 |
| Cells | 349, 346, 287 | 4.19, 4.31, 4.23 |
| Cells and `--steer` | 363, 293, 361 | 4.00, 3.54, 3.95 |

**This misses the target of 1.6 write calls, and primaries alone saved no CPU time at this load.** The cause was not profiled. With only 150 active databases, the busiest may be isolated and led by
other nodes. Nothing was measured at 0.4 ms. Request pacing was not built, and no batching mechanism was removed, because these figures do not show that one is redundant.

Steering by key also puts a viral database on the same query node as its range's neighbors, until that node is busy. `--steer` does not imitate that last step.

Through HAProxy 2.6 (`--balancer`, without TLS), the balancer used 58, 61 and 61 µs per operation of that mix, including logins and statement preparation.

## Groups of three or of five

15 storage and two query nodes on the same four cores, steered, in two alternating runs. The noisy test had 3,000 viral writes/s. The failover killed the leader of the busiest database,
which may not be a primary, at 5,000 operations/s. No query of the mix or of a neighbor failed.

| Groups | Noisy: first query p99, ms | Viral p99 | CPU µs | Failover: app mix p99 of the worst second | Maximum |
| --- | --- | --- | --- | --- | --- |
| Five, with two primaries | 33, 32 | 42, 43 | 629, 635 | 99, 81 | 520, 514 |
| Three, with one (`--spare-nodes=-1`) | 18, 23 | 36, 33 | 561, 534 | 42, 43 | 465, 477 |

Groups of three were better in both runs. They are not the default yet, because the model's repair tests and the fault tests have not run with them, and the load was far below the fleet's.

The four-core figures of this entry were measured while a packed range above the hot load kept moving a follower for a leadership that never followed.
A group of three has no node to move to, so that defect may have biased the comparison in its favor.

## A flapping node degraded its healthy peers

At the fourth outage of the oldest node of five, each peer saw only its own broken link for one interval. The tie-break chose the newer node, so all four degraded
themselves, and the other cell's primary began to hand over its leaderships during the failover. The tie-break now applies only after a twentieth of
`--degraded-node-timeout`, by when the other reports have arrived. Delaying only the local report would not suffice, because a peer would then degrade the first reporter.

## Replicas moved without end

The first run at a fleet's load per node was slower than 808e25a9. It used `workload real --databases 12000 --query-nodes 3 --rate 30000 --connections 3000 --viral-rate 5000 --network-threads 4`
on a separate machine of 32 cores, with `--steer` against `--nodes-per-database 1`. The runs on four cores above had not shown it, and they all precede the fix.

| Noisy phase | CPU µs per operation | First query p99 in a noisy range, ms |
| --- | --- | --- |
| 808e25a9 | 316, 325, 320 | 59, 48, 83 |
| 469eacd4 | 386, 410, 431 | 109, 93, 113 |

The first guesses were page faults of the larger heap, saturated primaries, uneven steering and autoscaling runaways. One run per variant, at e467fbb0 or 715a506d, pointed elsewhere:

| App mix alone | CPU µs per operation |
| --- | --- |
| Defaults | 537 |
| `GOGC=200`; no read cache; eight processors per node; four query nodes | 474; 494; 498; 469 |
| `--primary-ru-per-second=-1`, not steered | 344 |

With primaries, compression and table writing led the storage profile. The logs and the planner's model showed two causes.

1. A packed range above the hot threshold moved a follower to a less loaded node, so that its leadership could follow. But the leadership stays with the primary, so two followers replaced each other for ever: 1,345 replica changes in one model run.
   Such a move now needs an overloaded primary, and no follower that could already lead.
2. A bulk load isolates its database for a minute. The replica counts then moved it off its cell's nodes, which have the most replicas, and the merge copied it back. A cooling database now stays.

Both were fixed together, so their separate gains are unknown. The repetition had a warm-up of 25 s in place of 4. Its host was overcommitted (350 to 1,350 s of processor wait per run), and one run of each commit timed out.
So its latencies mean nothing, and its CPU times are provisional:

| | App mix alone, CPU µs | Noisy phase, CPU µs | Write calls in the app mix |
| --- | --- | --- | --- |
| 808e25a9 | 380, 347 | 335, 344 | 2.62, 2.65 |
| 77b3ced5 | 308, 310 | 283, 282 | 2.25, 2.08 |

With spread leaderships, the two kernel functions that wake and switch threads took 28% of the storage nodes' samples. That is the next cost to remove.
