# Queues, the order of waiters, and a limit that views cannot dilute

Measurements of `workload contention` ran in `testbed` with three storage and three query nodes, 3 ms apart, on four cores of a busy machine. Each is one run of 30 s.
*The model* is `runShop` in `internal/storage/locktable/shop_test.go`: the real lock table and 64 clients in virtual time.

## A `SKIP LOCKED` queue

A queue fell from 1,160 to 170 jobs/s within each history epoch (inherited). A scan restores the rows that were deleted above its snapshot, and the history is ordered by key.
So while any deletion was in flight, each scan of the queue's head read all of the epoch's deletions. With 200 workers, it also fetched each taken row and requested its lock.

- A scan under `SKIP LOCKED` restores nothing. The deleter's commit was unacknowledged when the scan began, so skipping its row is what PostgreSQL does.
- A view lists its last 512 deleted keys, for up to a second. Any other scan or validation with a recent snapshot reads only the history between the lowest and the highest of those.
- A row whose lock has an active holder is skipped before it is fetched, with one lookup in the lock table.

| `steady-queue`, jobs/s (slowest 10 s) | 83917fea | All three; not measured separately |
| --- | --- | --- |
| 64 workers | 728 (659) | 1,043 (1,023) |
| 200 workers | 454 (380) | 1,332 (1,274) |

Over five minutes at `3b023713`, 200 workers took 1,602 jobs/s, and no block failed. The rate did not decay; 28 of the 30 intervals of 10 s had over 1,300/s, and the slowest 1,177.

## Holders first

A block that holds one row and waits for another passes the blocks that wait for that row and hold none. An earlier prototype passed everything without a bound. Here a
request gets a fixed time in one total order, at most 1 s before its arrival and after every conflicting request that it may not pass: table locks, commits, autocommit statements, other
holders. So nothing starves, and waits in a queue alone form no cycle. A passing request can close a cycle through the request that it passes, so it always starts a search.

| The model, without a concurrency limit, for 3 minutes | In order of arrival | Holders first |
| --- | --- | --- |
| Carts of 2 from 10,000 products, by Zipf's law: failed of all | 21 of 199,347 | 6 of 207,500 |
| From 1,000 products | 253 of 80,192 | 115 of 96,272 |
| 2% carts of 2 from 10 products, among views: failed carts; views | 75 of 2,188; 104,910 | **282** of 3,186; 154,790 |

The last row is worse for a reason that was not traced. Under the limit, which holds the failures constant, the shop gained up to 15% of throughput, and the skewed carts lost 10 to 15%, in three seeds.
Real runs showed no gain beyond their noise: `orm-transfer-skewed` failed 0 blocks at 529/s before, and 3 at 552/s after. With that prototype, 12 failures had fallen to none (inherited).

## The limit

Views and carts start with the same statement, so they share a class, and each view earned the limit as much as a cart. The limit then held the failures at 0.07% of all blocks.
After the second failure, only a block that writes now counts. The first two phases still count every block, or a class with one write in 2,000 would start at a limit of 1 for hours.
For the same reason, a view counts once its class has ended 512 blocks without a write.

| The model, 20 minutes after the first, three seeds: failed carts; blocks/s | Before | Only writers count | And holders first |
| --- | --- | --- | --- |
| 2% carts | 3.56%; 582 | 0.17%; 233 | 0.20%; 242 |
| 15% carts | 0.60%; 154 | 0.19%; 75 | 0.18%; 78 |
| Only carts | 0.16%; 29 | 0.16%; 28 | 0.16%; 28 |

**This costs such a shop over half of its throughput, and misses the target of 0.1%.** A cart is exposed as soon as it has shown its first product, when it cannot be told from a view, so
views must wait too. Halving the limit itself in place of its credit, which differs at a limit of 2, gave 0.10 to 0.16% at a tenth less throughput, and was not kept.
The first failures come before the limit knows anything: in real runs of 30 s, `shop-2-percent` failed 10 of 247 carts before, and 8 of 256 after.

A view could give up its slot at a second statement that has never preceded a write. That would about halve the cost, and was not built.
