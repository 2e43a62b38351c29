# Writes were priced for three replicas

**Found by** an independent tester (a model) of containment. With five replicas, a loop that rewrote a row of 1 MB used 2.1 to 3.3 times its charge in CPU time.

**Cause.** The prices of a write and of its bytes were constants, calibrated on three replicas.

**Fix.** They grow in proportion to a range's voters beyond three. So does the price of each commit of a loop: without that, a loop of advisory locks still reached 2.1 in one run of three.

A loop of `nextval`, whose reserved values need round trips and no writes, still measured 1.15 to 3.0. The price of its waits covered one confirming follower, and five replicas need two. Each
further one now costs as much again. In eleven runs on a busy machine, the best tries of that loop were 0.85 to 1.72, and the worst single try 2.6.

The loop that rewrites a row of 1 MB had best tries of 1.6 to 2.2 in eight runs, so the script still failed in some. A profile showed no wasted step: a third was system calls, and a third
copies, many into fresh pages. Charging half as much again for values above 256 KiB gave 1.2 to 1.4 in four runs, and was reverted. It throttled the neighbor of
test/bugs/containment/huge_writers_starve_neighbor at its eleventh update, which the default budget has covered so far.

The unpriced work was the row's copy in the change log, and its export. A replacement pays for two of its three copies, but an insert, or an update whose undo is inline, paid for one of two. Only those now pay half as much again,
from 128 KiB on, which leaves that neighbor's price unchanged.

| CPU time divided by the charge, in three runs on a busy machine | Before | After |
| --- | --- | --- |
| Small updates of a row of 1 MB | 2.2, 1.9, 2.0 | 1.6, 1.4, 1.5 |
| Inserts of such rows | 2.8, 1.9, 2.8 | 1.8, 1.7, 2.4 |
| Replacements, whose price is unchanged | 1.6, 2.5, 1.9 | 1.7, 1.5, 2.0 |

Single tries still exceed 2, as small statements do in the [calibration](../../docs/benchmarks.md#request-units).

**Cost.** A write on five replicas costs 5/3 as many request units, and a confirmed wait of a long loop twice as many. The bytes of such large values cost half as much again.

**Tests.** `TestLoopPaysForEachConfirmingFollower`, `TestLargeValueWithoutHistoryPaysForItsLoggedCopy`, test/bugs/containment/loop_undercharged.
