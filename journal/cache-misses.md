# Cache misses of a statement

## Problem

The app mix on 200 databases took the query node twice the user time of a read on one database, and no function had more than 2% of the profile. By source
line, the samples sat on the first load from each object, at 0.15 to 0.5 µs each. A session resumes twice per statement, on any core, after dozens of others have run there.

## Prefetching

`internal/prefetch` lets the misses of known objects overlap. The figures are the query node's CPU time, from [switches in one running cluster](cpu-profile.md#method)
with 64 clients. A series has a noise of 2 to 3%.

| Prefetched | App mix, relative to none; 36 turns | App mix without it, relative to all; 150 turns | Read by key without it; 150 turns | Kept |
| --- | --- | --- | --- | --- |
| The session, its runner, executor and meter, and the tenant's state | 0.95 | 0.98 | 1.00 | Yes |
| 6 KiB of the stack, after a wait for storage | 0.98 | 1.02, together with the next | 1.02, together with the next | Yes |
| The transaction | 1.06 | | | Yes |
| The operators, plan nodes and buffers of the plan's instance | 1.03 | 0.98 | 0.98 | No: `4666ac2` removes it. |
| All four | 0.94 | 1.05; 1.07 in a third series | 1.05; 1.04 in a third series | |

Only the sum is beyond the noise: 4 to 7% of the query node, or 3 to 4% of the cluster. `PREFETCHW` in place of `PREFETCHT0` gave 0.98 and 0.99.

**Wrong guess:** that the plan's instance would gain most, since it is the coldest. Its prefetches took 2 µs, about as long as the misses that they prevented. Each of its objects
is on another page, so they probably wait for the TLB.

## Fewer objects

| Change | Evidence, in µs of a query node's 120 |
| --- | --- |
| A plan's idle instances are a stack under a mutex, in place of a weak pointer to a channel. The channel also returned the coldest instance first. | Taking and returning one took 3.2. |
| The stack has no limit; each garbage collection removes the instances that were not used. | With the limit of 64 and 512 clients, an update made 31 allocations in place of 8. |
| A plan knows whether it reads a view. | Checking each table took 0.5. |
| A scan holds its first read and key inside itself. | Four objects fewer; not timed by itself |

## What remains

A statement still follows over a hundred pointers: the connection and its socket, the map of prepared statements, two shared caches, the plan, and its instance. One allocation
per session, and an arena per plan, would make those contiguous. Neither was built.
