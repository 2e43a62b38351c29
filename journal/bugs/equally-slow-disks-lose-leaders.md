# Equally slow disks leave ranges without a leader

**Found by** an independent tester (a model).

**How it showed.** When all three disks took 0.7 s per sync, healthy leaders resigned, and ranges had none for over 10 s. Reads got `57P03`, and writes `40003`.

| Cause | Fix |
| --- | --- |
| A log write queues behind the checkpoint's syncs, and so at times exceeded 1.5 s. A leader then went out of service, although its peers were as slow. | A peer counts as an alternative only once the stall has lasted 1.5 s plus four of that peer's writes, which an election takes. |
| A transfer gave up after 0.5 s, while its target was still syncing its term. The leader appended more, so the target deposed it and then lost the election. | After the target has been told to campaign, the leader also waits for two of its writes. |
| Placement kept balancing leaderships, because it counts no node as degraded when most are slow. | A node with a slow log balances none. |
| The first node to notice the slowdown gave its leaderships to peers that had not reported theirs yet. | A successor's last write must be fast, and placement leaves that handover to the store. |

The first fix alone left the errors in place, and the first three left them in 3 of 12 runs.

**Cost.** Among slow disks, a hung leader is replaced after up to 5 s in place of 1.5 s, a transfer holds commands for up to 3.5 s, and the leaderships stay where they are.

**Tests.** `TestLeaderServesThroughAStallAmongSlowDisks`, `TestTransferOfABusyRangeWaitsForASlowTarget`, `TestNodeWithASlowLogBalancesNoLeadership`; test/bugs/replication/equally_slow_disks_lose_leaders.
