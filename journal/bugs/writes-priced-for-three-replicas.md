# Writes were priced for three replicas

**Found by** an independent tester (a model) of containment. With five replicas, a loop that rewrote a row of 1 MB used 2.1 to 3.3 times its charge in CPU time.

**Cause.** The prices of a write and of its bytes were constants, calibrated on three replicas.

**Fix.** They grow in proportion to a range's voters beyond three. So does the price of each commit of a loop: without that, a loop of advisory locks still reached 2.1 in one run of three.

**What remains.** In three runs the best tries of the loops that write were 1.4 to 1.9. A loop of `nextval`, whose reserved values need round trips and no writes, measured 1.15 on a
busy machine and 1.9 to 3.0 on a quieter one, so the script still fails in some runs. Its fixed price per wait was left alone: a price must not follow the load, and one that covers
the quiet machine would overcharge on the busy one.

**Cost.** A write on five replicas costs 5/3 as many request units.

**Tests.** test/bugs/containment-leads/loop_undercharged.
