# The corruption of a large range is never repaired

**Found by** an independent tester (a model).

**How it showed.** A corrupt table is never repaired if a peer needs over 60 s to read the range, and its rows stay unreadable beside two intact replicas.

**Cause.** The node inspects its damage every 60 s. Each inspection drew a new ID, and answers with an earlier one were dropped. Until the patch, the node kept its leadership.

**Fix.** The ID stays while the damage is the same. A peer reads its replica once for each ID, and repeats its answer at once, so a confirmation is still at most 60 s old.
A node whose repair needs more than a copy hands over the affected leaderships.

**Tried.** A handover to any voter moved the leadership every few seconds if all replicas were corrupt. A peer that has asked for a repair itself is now passed over.

**Tests.** `TestVerificationMayOutlastInspections`, `TestCorruptReplicasDoNotPassTheLeadershipAround`, test/bugs/operations/large_range_corruption_is_never_repaired.
