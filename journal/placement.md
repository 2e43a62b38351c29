# Placement without a master

[Replica groups](replica-groups.md) later replaced the grid and the random choice of targets. [Harm](placement-by-harm.md) replaced the trigger of an isolation. The other decisions hold within a group.

## Problem

Splits, merges, repair and balance must converge with no global view, at a cost per node that does not grow with the
cluster, and must move a viral database away from its neighbors within seconds.

## Decisions

The planner is a pure function of one node's led ranges, the membership view and a few loads. `model_test.go` runs up
to 30 of them against each other with loads that are one interval old, and requires that they become quiet.

- **The target decides.** The source sends its own load with an offer; the target applies the same predicate to its
  current load plus its reservations. Stale loads then cost a refusal. The alternative, fresher loads, needs traffic
  that grows with the cluster. A node polls at most two random nodes per interval; heartbeats carry its peers' loads.
- **One score for leaderships:** the count, plus 1 per 2,000 RU/s. Separate rules for count and load undo each other's
  moves. With one score, a database at 20,000 RU/s weighs 11, so its leader sheds cold ranges, which is the isolation
  that the neighbors need.
- **One extra move after an isolation.** When a viral database is the only load, moving it improves no score, but its
  former neighbors' leader is the node that it is loading. So it moves once, to a node without a comparable load.
- **Dominance is one eighth, not one half.** Five databases that go viral in one range have 20% each. All that qualify
  are split off in one action, from right to left, so that each split runs on a range that already has a leader.
- **Initial ranges come from a grid** of hash boundaries whose size is a power of two. "Split while this node leads
  fewer than four" depends on who leads what, and a merge rule cannot tell such a split from a cooled one. Any node
  computes the grid from the member count, and merges never remove its boundaries.
- **Merge up to 90% of the split threshold.** The usual 50% never reassembles a range of 5,000 databases (61% of the
  default) after an isolation, so the range count would only grow.
- **Cool means per database.** At fleet load an ordinary range carries more than the hot threshold in total, so a rule
  on the range's load would never merge anything.
- **A dead domain is not replaced by doubling another.** Two replicas in one domain survive no more than two replicas
  and a dead one, and cost a copy in each direction.
