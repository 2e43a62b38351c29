# Deleted bytes outlasted the first due collections

**Found by** the retention run of an independent tester (a model) of the operator's tools, at `4104b03`.

**How it showed.** The run took 136 minutes, with `--restore-window=1h`. Its 1,281 clones, 14 restores in place and fleet restores were right. But three databases that were deleted
in the first 3 minutes still had bytes in two objects of minute 0. Each storage node was due to collect once after those had expired, the last one 35 s before the check.
No collection reported a failure. The same run passed at `b8828e1`.

**Cause.** Unknown. A node now collects a minute after its start, so the last collection may not have ended. Or the leadership of the objects' shards moved between two
nodes' collections, which delays them by an hour.

**Open.** The run has not been repeated. It is too long for a test.
