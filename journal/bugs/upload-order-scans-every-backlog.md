# Each held upload scanned every backlog of its node

**Found by** `test/scale/many_databases.py`, which clones about 1,000 small databases per second on one saturated storage node.

**How it showed.** The backup's lag rose steadily from 12 to 1,559 s while clones were acknowledged. In a goroutine dump, one upload worker was in the loop of `MustDeferUpload`, and 12 others and 16 commits waited for its mutex.

**Cause.** To decide whether a held upload would overtake acknowledged commits, the node visited all of its backlogs. A small one stays for up to 2 minutes, so there were about 120,000.
A scan of that many takes 1.8 ms, which allows 550 uploads per second. A longer queue made each upload slower, so the node never caught up.

**Fix.** The scan visits at most 1,024 entries per map, and extrapolates their size. It takes 17 µs for 120,000 backlogs, and is exact up to 1,024. An exact sum by age would need an ordered structure in the commit path.

**Tests.** `BenchmarkPriorSizeOfManySmallBacklogs` shows the cost. `TestSampleOfSmallBacklogsEstimatesTheirSize` checks the estimate, and passes without the fix too.

## Open

With the fix, the same script had a lag of 9.6 s at 992,000 databases, in one sample. A test suite then began to share its four cores. The lag rose by one second per second to 133 s while clones were still acknowledged,
and then `/metrics` stopped answering within 10 s. So the scan was not the only cause. No profile was taken. No commit waits once the lag exceeds 2 minutes, so nothing slows the clones from then on.
