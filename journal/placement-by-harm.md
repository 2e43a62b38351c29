# Placement acts on harm

## Problem

A database was isolated after 1.5 s above 1,000 RU/s, which almost every load of 1 MB reaches. Each isolation left two more ranges. The balance counted them as
replicas and copied them, and the merges copied them back. Loading 1.2 million databases took 20,723 actions and 5,485 snapshots (inherited). In steady traffic, the few
databases above 1,000 RU/s got followers as leaders, which undid the batches of the [primary](cells.md) and cost about 25 µs per operation (inherited).

## Options

| Option | Finding |
| --- | --- |
| Isolate after 10 s | 54 actions in the load below, of which 42 transfers went back and forth (inherited). A viral database waits as long. |
| Price a move by the database's bytes | By argument: no load would ever qualify, but a viral database of 5 GB would wait for 20 minutes, although a split and a transfer copy nothing. |
| Isolate only when neighbors wait | By argument: a storage node evaluates short requests on the connection's goroutine, so most of their wait is in a socket, where the node cannot see it. During a bulk load, all neighbors wait. |
| Weigh each range by its share of the keys | By argument: it changes the unit of the heartbeats' counts, and a move of one fragment would still look worthwhile. |
| **Harm, work and a budget** | Below |

## Decision

- **Harm.** A database does harm from 4,000 RU/s, a tenth of a primary's limit. From 1,000 RU/s it does if it causes an eighth of the load of a node that is at 75% of that limit, or on
  which other databases' reads have queued for 2 ms. It must be dominant for 3 s and harmful for the last 1.5 s.
- **Work.** It must have done 16,000 RU, or 0.4 s of CPU time, which is about what one isolation cost in the load below (inherited: 43 s for about 80). A load takes 7,400 RU per MiB, so large requests
  count at 1/128: a load then qualifies near 256 MiB, where its range splits anyway. Large requests that do not end still lead to an isolation, after 50 s at 40,000 RU/s.
- **Copies.** A packed range is never copied for load. An isolated one is, once its work covers 1 RU per KiB.
- **Budget.** A node starts eight isolations or such copies at once, and eight per merge delay.
- **Fragments.** Adjacent ranges of a slot that fit one range count as one replica, and the balance moves none of them. The counts then depend only on slots and bytes.
- **Hysteresis.** A primary sheds leaderships after 5 s of overload, and gets one back after 30 s in which it had the capacity at every measurement.
- **Saturation.** In a load on ten storage machines, with the former placement, the four primaries used 3.0 of 4 cores for 330 s while the others were half idle. A saturated node serves no more request units,
  so it need not ever exceed its limit. A primary that uses 60% of its cores is therefore overloaded too, and its load at that time limits the returns for 10 minutes.

## Faults of the first version

A load on ten storage machines then took 182 s with no snapshot, but showed three faults. Their fixes were tested only in the model and the simulation.

| Fault | Fix |
| --- | --- |
| After some transfers, a range served nothing for 5 to 12 s, and 36 attempts got `57P03`. The target was the leader, and had the log. It probably had a backlog to apply, which no log shows. | A node refuses a leadership while it has over 2 MiB of that range to apply. |
| There were 305 transfers for load. All nodes were saturated, and passed ranges around by their noisy loads. | A saturated node refuses a move for load, and a range that has left its primary stays for a minute. |
| A viral database's leader counted as slow by its run queue, and gave it to a node that led packed ranges, which then left. | A hot range leaves a slow node only for one with little load. |

## Measurements

Five storage nodes on four cores of a busy machine load 240 databases with 373 MB, of which 77 exceed 1 MB. One run each:

| | 83917fea | Now |
| --- | --- | --- |
| Actions; snapshots | 627; 191 | 0; 0 |
| Load time, s | 78 | 59 |
| Storage CPU time until settled, s | 226 | 124 |
| Written, GB | 12.3 | 7.9 |

No database of that load reaches the work of an isolation, so the whole gain is that rule's. Two concurrent loads of 170 MiB, each at 16,000 to 27,000 RU/s, caused no action either.
The rule for fragments was measured only in the planner's model, where 20 isolations and their merges copy nothing.

`workload noisy --ramp 10s --viral-rate 12000` on the same cores, in seconds from the start of the traffic:

| Mode | Split | Another leader |
| --- | --- | --- |
| `reads`, which are hot from 4.2 s | 6.0 | 7.6 |
| `writes`, `uuid-inserts` | 3.1 | 4.7, 4.8 |
| `hot-row` | 3.1 | 4.9 |
| `hot-mixed` | 8.3 | 9.6 |

**A wrong guess.** That run still moved ranges back and forth: each new viral database pushed the idle former ones to the other follower, by the count of leaderships.
A cooling database now keeps its leader until it is packed.
