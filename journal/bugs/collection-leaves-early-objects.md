# Deleted bytes outlasted the first due collections

**Found by** the retention run of an independent tester (a model) of the operator's tools, at `4104b03`.

**How it showed.** The run took 136 minutes, with `--restore-window=1h`. Its 1,281 clones, 14 restores in place and fleet restores were right. But three databases that were deleted
in the first 3 minutes still had bytes in two objects of minute 0. Each storage node was due to collect once after those had expired, the last one 35 s before the check.
No collection reported a failure. The same run passed at `b8828e1`.

**Cause.** A node collected once an hour, and only the shards that it led at that moment. A shard whose leadership moved between two nodes' collections waited
another hour, and this could repeat without limit. The failed run kept no logs, so it is not proved that this was its cause.

**Fix.** A node checks each minute which shards it leads, and collects those that it has not collected within the hour.

**Cost.** Up to one collection of a shard per hour on each node that leads it in that hour, each with two listings.

**Test.** `TestNewLeaderCollectsAtOnceAndThenHourly`. The retention run passed with this fix on top of `6a02486`: at the same minute no deleted database had bytes
in the store, and its 1,472 clones, 14 restores in place and fleet restores were right.
