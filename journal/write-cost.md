# The cost of a small write in storage

## Problem and roofline

Writes are 15% of the app mix and half of its CPU time (inherited). A profile of three storage nodes at 6,000 operations/s, with spread leaderships and a round trip of 3 ms, had 150 µs per operation:
log syncs 11%, Go's scheduler 13%, memtable inserts 7.5%, the rest of the Raft loop 18%, and the evaluation of commits 5%. Appends, acknowledgments and log completions already ran without a hand-off.

At the inherited prices, five keys on three replicas and a proposal cost 80 µs. The profile has about 420 µs per write without the scheduler. Much of that is paid per *round*: two syncs, two messages and their wake-ups.

## Changes

The first two were [removed again](#rounds-and-the-third-replica-were-removed).

- **Rounds.** From three commands per commit delay on, a node holds small one-phase commits until its last round is committed, for at most 10 ms or 16 commands. A commit that wakes a lock waiter is never held.
- **The third replica** gets committed appends at the next tick, in place of after 20 ms. That also removes a timer. A range operation sends them at once.
- **No outcome key.** A commit's ID ends the key of its change, if at most 512 changes lie between its snapshot and it. Only a resend searches those. Any other commit keeps its key, and prices are unchanged.

## Measurements

Three storage nodes, two query nodes and the generator share four cores of a busy machine. The testbed has 3 ms, one primary, 200 active databases and 6,000 operations/s. Each figure is 8 s of a new cluster, and the versions alternate.
There was time for two runs of each, not three.

| Version | Storage µs per operation | Syncs per operation | Insert p50, ms | All nodes, µs |
| --- | --- | --- | --- | --- |
| Before | 133, 139 | 0.21, 0.20 | 8.5, 9.0 | 257, 259 |
| The third replica by itself | 134, 133 | 0.18, 0.17 | 10.8, 10.4 | 261, 282 |
| And rounds of every command, from two per delay | 121, 123 | 0.11, 0.11 | 13.3, 13.6 | 251, 245 |
| Second series: before, which also lacks a few unrelated commits | 142, 138 | 0.19, 0.21 | 9.2, 8.5 | 270, 240 |
| The third replica and no outcome key | 120, 126 | 0.19, 0.18 | 9.2, 9.0 | 257, 264 |
| **And rounds as described** | 114, 119 | 0.14, 0.14 | 9.9, 9.7 | 246, 260 |

The gain over all nodes is within the noise. The outcome key was not timed by itself. Rounds of every command cost 3 ms, so the threshold was raised and the exemptions were added.

## Rounds and the third replica were removed

Commit cdff1a17 has both. An independent review found that each breaks a latency bound, in the storage simulation's virtual time:

| Test | Bound | With cdff1a17 | Without |
| --- | --- | --- | --- |
| `TestLeaderSharesSyncsWhileItWaitsForFollowers`: a commit at 1,000 commands/s takes one round trip | 5.4 ms | 8.3 ms at the first violation | Passes |
| `TestBusyRangeCommitsPromptlyWhenEitherFollowerStalls`: the slowest commit at 5,000 commands/s when a follower stalls | 10 ms | 39.6 ms | 2.6 ms |

- A held commit waits for the previous round trip and then for its own. A round belongs to the node, so one busy database imposes that wait on its neighbors in every range.
  The first test passed only because the simulation's commands, unlike real commits, were exempt from rounds. With the exemption removed, no other test of that package failed.
- Raft sends a follower at most 256 unacknowledged appends. Above 2,560 entries/s, the held ones fill that window before the tick. Raft then produces no further append for the third replica,
  so the commit timeout has none to release, and a stall of the other follower lasts until the tick. A release at half of the window should avoid that. It was not built, because the change had no measured gain in CPU time by itself.

Rounds had saved about 5% of storage's CPU time, which was within the noise over all nodes. That does not justify a round trip in the neighbors' p99.

## Not kept

| Attempt | Finding |
| --- | --- |
| `O_DIRECT` for the log, in a C program with io_uring | 38 to 67 µs of process time per sync against 45 to 134. The kernel's flush moves out of the process, where it was not found and so not counted, and the submission can block. |
| Fewer allocations in Raft | The library allocates each field of its messages. Only fewer entries avoid that. |

## Write amplification of loads

One run each of `workload volume --step setup --databases 600 --viral-mib 20` on one storage node. The log had 30 segments, or 1.0 GB, in each.

| Memtable, `L0CompactionThreshold` | 32 MiB, 8 | 32 MiB, 16 | 64 MiB, 8 | 64 MiB, 16 | 128 MiB, 8 |
| --- | --- | --- | --- | --- | --- |
| Tables written, GB | 4.14 | 3.66 | 3.43 | 3.29 | 3.13 |

Of the first, rows were 2.1 GB, logged chunks 1.2 GB and staged chunks 0.4 GB. No setting saves over a fifth of all bytes, and each costs memory or reads, so none was changed.
Halving needs fewer copies: a staged chunk would have to serve as the logged one, outside the LSM tree. That was not built.
