# Splits and leadership transfers under load

## Problem

A viral database is split off after about 1.7 s, and its leadership moves after about 3 s. In the fleet shape, a hot row's p99 was 17 to
22 ms in most seconds, and up to 77 ms in those two. Under a flood of 500-row inserts, the split stopped the flooding database for 2.4 to 6.4 s
in all eight runs. Earlier tables had missed that, because they gave only the neighbors' latencies.

## Followers applied ten large entries per second

A follower defers small entries until 32 KiB have collected or its next tick. Raft hands out committed entries up to 128 KiB, and then none until
those are applied. When a small entry, such as a sequence's, preceded one of 150 KB, the follower got only the small one, and waited for the tick.
Commits need only the followers' logs, so their backlog grew unnoticed. The right side of a split, however, has no majority until a follower has
applied the split. An election would have waited for the same backlog.

A follower now defers entries only if no further one is committed. On the same busy machine, the flood's slowest statement then took 0.6 to 0.8 s
in six runs, against a median of 60 to 90 ms. No range lacked a leader meanwhile, and the engine was not congested. On six reserved cores, `ca9083a` and `52bcaa6`
did not show that stall: their slowest statements took 101 to 151 ms, in two runs each.

## Requests during the gap

A transfer takes about four round trips: the last commit, the order to campaign, the vote and the new leader's first entry. Redirects during that
time name no leader, so senders tried replicas at random, with an exponential backoff.

| Option | Outcome |
| --- | --- |
| A shorter backoff | Not built. Thousands of requests would cross the network every round trip, in real outages too. |
| The replica holds the request for up to 50 ms, then serves it or names the leader | Chosen |

The next table has the p99 in ms of the seconds of the split and of the move, for upserts and triggers at up to 20,000/s in three alternating runs.

| | Split | Move |
| --- | --- | --- |
| Without holding | 41, 692, 49, 45, 34, 42 | 33, 684, 30, 36, 30, 38 |
| With it | 43, 66, 45, 46, 27, 48 | 66, 62, 36, 54, 34, 33 |

**The gain is within the noise,** apart from one collapse of 2 s without holding, whose cause is not known. The backoff was therefore not the
main cause. A batch also loses its lock with the leadership and runs again, and then has a backlog.

## A crash after a transfer

A killed leader stopped hot upserts for 1.3 to 1.8 s, and other writes for 0.2 s. The benchmark happened to kill it 1.5 s after the database's move. The next leader then
loaded the lock table that the move had stored, and waited 1.25 s for the lease of a batch that had long committed. With the kill two seconds later, the longest
wait was 173 and 103 ms. A leader now deletes the stored table before it grants a lock, and the early kill gave 141 and 104 ms, in place of 1,335 and 1,409.

## A dropped membership change

Raft replaces a membership change by an empty entry, without an error, while it considers an earlier change or term unapplied. The store could
propose one after it had applied entries and before it had reported all of them to Raft. The range then refused every operation until its next
election. The simulation found this once [entries were written outside the loop](parallel-inserts.md#writing-outside-the-raft-loop).
