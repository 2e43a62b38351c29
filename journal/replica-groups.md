# Replica groups, degraded nodes and forced recovery

## Problem

[On 1,000 machines](scale-runs.md) (inherited), two early nodes collected 320 and 82 replicas where the mean was 5, and held the majority
of 24% of the keys. Three properties of placement caused or worsened that:

- A range split where it was, and its halves moved to a slightly emptier random node. Each replica moved about 2.5 times.
- Targets were random, so a node had up to 36 peers, and two failed machines shared a range with a probability of 5%.
- Only a dead node lost its replicas. A slow or partly reachable one kept them, and received more.

## Who decides the groups

These options were compared on paper; only the last was built.

| Option | Finding |
| --- | --- |
| Node ID divided by the group size | Query nodes take IDs too, and a failure domain that starts together gets groups of its own. |
| A function of the gossip view | Views differ while nodes join, and a restarted node does not know the nodes that are down. One missing member shifts every later group. |
| A ring in which a node shares ranges with its neighbors | No leftover nodes, but with three failure domains most positions are invalid for a new node. |
| Groups of exactly three | The fewest peers, but a repair needs an outside node, and a failed node's load goes to only two others. |
| **A layout in the system range: groups of five, and slots of keys** | One writer and a version make it consistent. Requests and repairs do not wait for it. |

A range belongs to the group of its start key, which never changes. It moves there first, and only then splits off the keys of other
groups. Forming is therefore a binary tree of depth log2(groups), in which each group receives three replicas from outside and creates the
rest by splitting. The leadership moves first, so that the source is relieved at once and a node that knows the group's loads chooses the
other replicas. Hot databases and parts of large ones are not pinned to a slot: they follow their leader to any group.

| | Before | After |
| --- | --- | --- |
| 20 nodes on one machine: moves for 384 replicas; most peers | 462 to form; 16 | 321 to upgrade that cluster under load, with no failed query; 4 |
| Model of 3,000 nodes: moves per replica | About 2.5 | 0.47 |
| VMs with three nodes each: time to balance; replicas per node | 46 s; 9 to 23, on 259 VMs | 35 s; at most 18 with a median of 14, on 300 VMs with broken links |
| The same: descriptors per idle node | 133 | 48 |

**Wrong guesses.**

- One pass over the groups seemed enough. A property test found layouts that changed again with the same members, because an attached
  node could complete another group, and groups that outgrew their limit. The builder now repeats until nothing changes.
- On 300 VMs, one group's 23 slots stayed in one range. Its leader had all links within its group, but none to the five replicas of the
  system range, and so no range ID. A leader now asks its followers for one.
- A test once waited forever for the last range to leave the system range's nodes, after a first layout with 8 of 10 nodes. That looked like a
  failure to converge. But the system range follows its leader, which may be one of the three nodes that move to the second group. In 12 forced
  repetitions the cluster always converged, and six times the two ranges ended in one group. `TestClusterConvergesWhenNodesJoinAfterTheFirstLayout` keeps that case.

## Nodes that join one at a time

With a layout for each node, growth from 3 to 80 nodes cost 2.9 moves per replica. A node that cannot complete a group is attached to an existing one, is
filled, and later leaves for a new group, which takes its slots from all others.

**The lower bound.** If the cluster is balanced after each join, node n receives 1/n of the replicas that exist then. With the slot count doubling, the sum is 0.92
moves per final replica at 80 nodes, and 1.4 at 64. In bytes it is ln(80/3) = 3.3 times the data. Fixed groups add to that, because a slot that changes its group moves three replicas, and
at most one goes to the new node. So no rule that uses every node at once reaches one move per replica. If the layout changes only at each doubling, half of the replicas move each time, and the sum is below 1.

| Rule, in the model with 80 nodes | Moves per replica |
| --- | --- |
| A layout for each node | 2.9 |
| The same, attaching all surplus nodes to one group, which then has up to nine | 2.4 |
| **During a series of joins, a layout at each doubling and at its end** | 0.68 |

The end of a series is inferred from its own pace, so the first two separate joins are used at once, and nodes that start together wait no longer than before.
Nodes that join more than 10 minutes apart are no series, and still cost 2.9.

A sweep had 135 cases: nine sizes from 10 to 100 nodes, five orders of failure domains, and gaps of 2 s, 20 s and random lengths. It gave 0.5 to 1.3 moves per replica where the domains
take turns among five or more, and 0.7 to 1.7 otherwise. The high figures are those of 16, 30 and 64 nodes, just before the slot count doubles, and of domains that join one after another at random times.

On 120 VMs that started within a minute, pauses of 1.5 s ended the series twice, and it cost 1.05 moves per replica. A series now survives any pause below 3 s; that run was not repeated.

**Wrong guess:** that the rest was due to surplus nodes. Counting only complete groups toward the doubling, so that layouts have 5, 10 and 20 nodes, was no better with five domains and up to 0.5 worse otherwise.

## Degraded nodes

A leader that evicts the followers it cannot reach is wrong whenever the leader is the faulty node. So nodes send their broken links
with their heartbeats, and every node blames the end that has more of them.

- At first only links between nodes that shared a range were observed. In the test with 60 nodes, most faults then showed as a single
  broken link, the healthy end was often blamed, and the links were found one after another: 21 to 35 s until no range had a broken
  link. Nodes now also poll the rest of their group (20 s, in one run). On 300 VMs, 15 healthy nodes were still degraded at first,
  when only one link was known, and none of them lost its replicas.
- If half of a group would be degraded, none is. Otherwise an overload, which delays all heartbeats, would move everything to one node.
- On 10 VMs, a slow disk and a broken link in one group left ranges whose every commit waited for the slow disk, for the 30 s of the
  timeout: p99 of 938 ms, and 0.03% timeouts. A degraded replica is now replaced at once if the healthy ones are no majority. The
  model tests that; the VM run was not repeated.
- A VM that lost 40% of its packets had about one outage per link and minute, below the threshold of any single link.
  Summing over links would also blame the nodes that watch a rolling restart, so [loss has its own evidence](failure-detection.md#packet-loss).

## Idle CPU

A profile showed 60% of an idle node's time in Go's scheduler, and a trace about 46 wake-ups per second, each of which switched four or
five threads.

| Change | Where | Share of a core |
| --- | --- | --- |
| Before; with replica groups | 20 nodes with four processors, on a busy machine | 1.65%; 1.34% |
| Groups and `--cpus 1` | The same | 0.88% |
| Groups | Four-core VMs | 1.75%, and 225 thread switches per second |
| Also one processor while idle, timers that fire together, and no Pebble compaction timer | Four-core VMs | 1.0%, and 113 switches |

The last two changes remove 9 and 10 of the 46 wake-ups, and were not timed by themselves. What remains is the Raft tick (10 per second),
heartbeats (8) and gossip (8), and each of those sets a failure detection time.

Starting memberlist's tickers in phase with the other timers took an empty node from 65 to 58 switches per second, and from 0.47 to 0.45% of a core, in one run. It needed a
busy wait at the start, and was not kept.

**One of 80 storage VMs used 37% of a core,** 35 s after a load. It sent no more packets than the others, and was not profiled. By its start time, its periodic
`ReclaimSpaceIfQuiet` was due about 4 s before the measurement. On one machine at `cc5b68d`, five nodes with 15,000 databases and the backup showed such
bursts: up to 3.8 s of CPU time, 12 to 21 s after the load, with compaction as half of the profile. Over the next 12 minutes they averaged 0.90 to 0.97%
of a core. That includes a second burst of 1.4 s, which was not profiled, and followed the expiry of the load's history. Nothing was changed.

## Recovery from one replica

The survivor applies its whole log, not only the committed part: with one follower down, the last acknowledged commits are in the
survivor's log before it learns that they are committed. It then takes a new replica ID and a generation far above the old ones. Keeping
the ID would be simpler, but a lost majority that returned could then overwrite its log from a higher term. With the new ID their messages are
dropped, routers prefer the recovered range, and the returning replicas delete themselves once a directory shows them its descriptor.

`status` counted ranges, so 24% of the keys showed as 2%. It now weighs them by databases. The alert sums what each leader serves,
because a range whose nodes are all down has no node that could report it.
