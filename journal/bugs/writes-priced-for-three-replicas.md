# Writes were priced for three replicas

**Found by** an independent tester (a model) of containment. With five replicas, a loop that rewrote a row of 1 MB used 2.1 to 3.3 times its charge in CPU time.

**Cause.** The prices of a write and of its bytes were constants, calibrated on three replicas.

**Fix.** They grow in proportion to a range's voters beyond three.

**Cost.** A write on five replicas costs 5/3 as many request units.

**Tests.** test/bugs/containment-leads/loop_undercharged.
