# The recovery of many ranges put the epoch ahead of the clock

**Found by** a review (by a model) of the forced recovery, and reproduced in the simulation.

**How it showed.** 16 ranges were recovered within a second. The survivor's disk was then rolled back, and recovered again 6 s later. A returning peer remembered the
discarded [epoch](peer-discards-unwitnessed-recovery.md), which was higher, and the survivor set its directory aside with the only replicas.

**Cause.** An epoch is at least the wall time in seconds, so that it outranks those of a discarded history. But each recovered range also added one, so N ranges put it N seconds ahead.

**Fix.** Only the first recovery after a start adds one. No rollback can lie between two recoveries of one start, so they need no order.

**Cost.** None.

**Tests.** `TestRecoveryOutranksALostRecoveryOfManyRanges`.
