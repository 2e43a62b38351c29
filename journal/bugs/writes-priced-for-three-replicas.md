# Writes were priced for three replicas

**Found by** an independent tester (a model) of containment. With five replicas, a loop that rewrote a row of 1 MB used 2.1 to 3.3 times its charge in CPU time.

**Cause.** The prices of a write and of its bytes were constants, calibrated on three replicas.

**Fix.** They grow in proportion to a range's voters beyond three. So does the price of each commit of a loop: without that, a loop of advisory locks still reached 2.1 in one run of three.

A loop of `nextval`, whose reserved values need round trips and no writes, still measured 1.15 to 3.0. The price of its waits covered one confirming follower, and five replicas need two. Each
further one now costs as much again. In eleven runs on a busy machine, the best tries of that loop were 0.85 to 1.72, and the worst single try 2.6.

**What remains.** The loop that rewrites a row of 1 MB had best tries of 1.6 to 2.2 in eight runs, so the script still fails in some. A profile showed no wasted step: a third was system calls, and a third
copies, many into fresh pages. Charging half as much again for values above 256 KiB gave 1.2 to 1.4 in four runs, and was reverted. It throttled the neighbor of
test/bugs/containment-leads/huge_writers_starve_neighbor at its eleventh update, which the default budget has covered so far.

**Cost.** A write on five replicas costs 5/3 as many request units, and a confirmed wait of a long loop twice as many.

**Tests.** `TestLoopPaysForEachConfirmingFollower`, test/bugs/containment-leads/loop_undercharged.
