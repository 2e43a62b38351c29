# Steering connections by health and load

## Problem

In the real test at 83917fea, the query machine with the most steal got 58 of the 61 slowest first queries. Steering by the [map](cells.md) cut the median read from 26 to 9 ms,
but put each viral pool on its neighbors' node, where 17% of its queries failed. Both figures are inherited. The cluster did not decide where a connection goes.

## Decision

| Part | Choice | Reason |
| --- | --- | --- |
| Preferred node | The map's equal parts, filled zone by zone | It needs no state for a database. |
| Weight | **Each node** integrates its excess over the median's utilization, steal and run-queue delay. | One loop for each node, however many routers there are. Routers then agree without talking. |
| Who leaves a node | The databases whose hash exceeds its weight | The same ones stay as the weight changes, so their caches and sessions do. |
| A heavy database | One node for each 2,000 RU/s or 100 sessions, consecutive from a hashed start, and its neighbors' three nodes last | A jump hash moves only 1/n of the sessions when the width changes. |
| A pool that opens quickly | The router counts its own lookups. | Reports take about 0.5 s, and connections stay. |

## The model

`internal/steering/model_test.go` runs the real `Regulator`, `LoadMeter` and `Router` against fluid queues. It has three routers, whose reports are up to 0.5 s older than the newest, noisy measurements with
collection pauses, 80,000 pooled sessions beyond one per database, and the real test's rates. **Its costs are assumptions:** a node serves 23,000 operations/s, 20% fewer away from the preferred node,
and storage never delays anything. So it compares policies, and predicts no latency. Each cell is one run with a fixed seed.

```sh
go test ./internal/steering -run ComparePolicies -compare-policies 40 -v
```

"Local" is the share of the app mix on a database's two nodes. The viral columns follow a ramp of 60 s, with pools of 1,000 that open in its first 2 s. Then a typical node loses half of its CPU time.
Latencies are the p99 in ms. With connections that stay for 30 minutes, as behind names:

| 40 nodes | Local | Viral: neighbors' first query | Viral queries | Viral load beside its neighbors | Slow node: first query | App mix |
| --- | --- | --- | --- | --- | --- | --- |
| **This policy** | 50% | 30 | 9 | 9% | 30 | 208 |
| Any node | 5% | 29 | 8 | 5% | 3,560 | 637 |
| The static map | 100% | 5,418 | 2,203 | 100% | 4,262 | 1,733 |
| The rule of `haproxy.lua` | 86% | 3,934 | 2,339 | 79% | 101 | 49 |
| The less loaded of two nodes | 61% | 28 | 38 | 34% | 29 | 212 |
| Without weights | 56% | 34 | 11 | 9% | 2,434 | 343 |
| Without reported loads | 51% | 31 | 10 | 13% | 30 | 174 |
| Without counted lookups | 53% | 29 | 13 | 34% | 30 | 177 |
| A TTL of 1 s | 58% | 27 | 1,161 | 42% | 30 | 364 |
| A TTL of 5 s | 97% | 25 | 2,033 | 77% | 28 | 1,336 |
| A resolver that rotates the two addresses | 49% | 29 | 9 | 9% | 30 | 427 |

The last column varies from 170 to 660 ms with any change of a constant, because the slow node is near saturation. It says only that **names do not help the pools that are already there.**
If viral pools grow with their load, the rule of `haproxy.lua` gets 81 and 17 ms, and without reported loads 42% of the viral load stays beside its neighbors.

With 95% of the sessions movable once a second, as behind a [gateway](gateway.md):

| 40 nodes | Local | Moves per session and minute: quiet | With the slow node | Viral: neighbors' first query | Slow node: first query | App mix |
| --- | --- | --- | --- | --- | --- | --- |
| **This policy** | 48% | 0.19 | 0.37 | 30 | 31 | 9 |
| The rule of `haproxy.lua` | 83% | 0.61 | 2.0 | 29 | 30 | 9 |
| A weight that depends only on the last report | 48% | 0.43 | 1.1 | 30 | 32 | 9 |
| The less loaded of two nodes | 46% | 41 | 42 | 281 | 577 | 177 |
| Without weights | 48% | 0.17 | 0.22 | 30 | 2,203 | 357 |
| Without reported loads | 64% | 8.9 | 15 | 3,033 | 2,293 | 1,030 |

At 300 nodes, this policy has 60% local, 27 ms for the neighbors and 8 ms for viral queries; with movable sessions 58%, 26 and 7 ms, and 0.31 moves. The rule of `haproxy.lua` has 1,665 and 2,247 ms there with pools that stay.

**The price is locality.** By Zipf's law, half of the app mix belongs to databases that are wide enough to leave their cell. The rule of `haproxy.lua` keeps 86%, with its busiest node at 88% in place of 49%.
Whether wide databases lose as much as the model assumes needs a fleet. They do not prefer a zone, because an isolated database's leader need not be in its cell.

### Constants

One change at a time, at an earlier state with 50 sessions per node and a constant rate of decrease. Moves are per session and minute, with movable sessions.

| Change | Moves: quiet; with the slow node | Local |
| --- | --- | --- |
| None | 0.22; 0.43 | 41% |
| The last sample, in place of the median of three | 2.1; 2.6 | 39% |
| Widths without memory | 0.42; 0.67 | 41% |
| A utilization limit of 1.1 times the median plus 5% | 0.72; 0.83 | 39% |
| 100 sessions per node (adopted) | 0.20; 0.40 | 48% |
| Sessions do not count | 0.22; 0.80 | 58% |

Sessions still count, because a pool that opens slowly, before its load, is seen neither by its work nor by its lookups. The model has no such pool.

### A wrong guess: it oscillated at high load

All figures at the real test's load looked stable. At twice the app mix, with every session movable, one zone's nodes alternated between 10% and 100% utilization, and it was far worse than no weights (72 ms).
A node shed most of its load into its own zone, whose nodes then did the same.

| First query p99 in ms; moves | 2.0 times the mix | 2.15 | 2.3 |
| --- | --- | --- | --- |
| Four tries in the zone, and a constant rate of decrease | 4,348; 27 | | |
| One try in the zone | 2,434; 25 | 4,095; 27 | 4,617; 24 |
| No try in the zone | 454; 17 | 3,286; 24 | 4,525; 19 |
| Four tries; a rate in proportion to the median's idle share | 53; 0.9 | 3,489; 11 | 4,525; 13 |
| One try, and that rate | 53; 0.8 | 103; 3.1 | 2,585; 8.6 |
| **One try; a rate in proportion to its square** | 54; 0.7 | 90; 1.1 | 204; 1.4 |

Utilization counts only the process. Where other load fills the machine, the rate is therefore too high near saturation. That matters only once sessions move.

### A weight needs a floor

An independent test cut one of two query nodes off from storage. That idle node became the baseline, so the other one's weight fell until it rounded to zero, which is also the weight of a node without storage.
The cut-off node left the answers after 2 s and returned after 10 s. The regulator now stops at 10⁻⁹, and weights are relative, so only a failed check gives zero.

## The inputs

| How routers learn the health | Finding, by argument |
| --- | --- |
| In the announcements to storage | One goes to a random directory each second, and none arrives while storage stalls. |
| Gossip among query nodes | It takes several rounds, and each node pays although few are routers. |
| An elected node that collects all reports | Its failure is one more case, and routers would not know which nodes they reach themselves. |
| **Each router polls each node** | Chosen. A node pays for each router, and a router makes at most 600 calls/s. Beyond 600 nodes, reports are older than a second. |

The run-queue delay is how late a sleep of 10 ms returns. The kernel's wait per second of running time was rejected by argument: a node without traffic has short runs, would look slow, and would stay without traffic.

One storage node, and six idle query nodes of which three were name servers, on one core of a busy machine. One run; the shares are of 300 lookups, and an equal share is 17%.

| Measurement | Result |
| --- | --- |
| CPU use of a query node: without name servers; polled; a name server | 0.2%; 1.5%; 1.9% of a core |
| A lookup over loopback, p50 and p99; the name server's CPU time; the choice alone | 63 and 288 µs; 45 µs; 50 ns |
| A node is stopped for half of the time, 10 or 50 ms at a time | 2 to 3% of the answers after 1 s, and none after 2 s. Its share was back 10 s after the end. |
| The same, 5 ms at a time | **Not noticed.** That delays a request by 1.25 ms on average, which is within the margin. |
| A node is paused; gets SIGTERM | In no answer after 0.8 s; after 0.3 s, while it still accepts |
| A node starts | 3% after 4 s, 8% after 10 s, and its share after 20 s |

Not measured: real steal, a loaded cluster, and a caching resolver.

## DNS

A TTL of 0 costs an app that connects for each query one more round trip, and an idle database nothing, because its name is in no cache. With 1 s, a pool that opens within 2 s lands on a handful of nodes.
Every answer has two nodes and the same TTL, so that no single answer shows whether a database exists or is heavy. A list of all of a viral database's nodes would show that, and most clients use only the first address.

The UDP socket does not pass through `network.Network`, whose interface the library cannot use, so the cluster simulation has no name server. The polls are tested in virtual time by themselves.
