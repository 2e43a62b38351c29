# A new cluster changed leaders during its first seconds

**Found by** CI, where test/bugs/clients/pipeline_restart_skips_sequence_values got the maximums 7,025 and 7,026 for 6,000 values.

**How it showed.** The end of a leadership skips up to 1,024 values of a busy sequence, so both gaps need at least two. One that falls between the calls of a row
makes the gaps differ by 1. Two forced transfers gave 7,874 and 7,875.

**Cause.** Before the first layout, the first node gave the only range of databases to a peer, to balance the leaderships. The layout followed up to 1 s after the cluster served.
The peer then split the range, which ends its leadership, and returned each part to the cell's primary: 15 at once, and the received one after 5 s.

**Fix.** A node without a layout balances no leadership. Both test harnesses wait for the initial splits of a new cluster of one or three storage nodes with the default placement.

**Cost.** Up to 1 s for each such test cluster. The isolation of a hot database and a slow disk still change leaders, as do the first moves of a larger cluster.

**Tests.** `TestNodeWithoutALayoutBalancesNoLeadership`.
