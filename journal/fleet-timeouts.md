# Timeouts of the app mix at high load

## Problem

On 80 + 40 VMs, 4.5% of the app mix's transaction blocks timed out (inherited). So did operations at 20,000/s on
[one saturated machine](query-node-affinity.md), although the median stayed low. On 5 + 40 VMs, blocks took 80 ms at the median and up to 6 s, and
in those runs the p99 of plain reads exceeded a second.

## Cause

Load only lengthens the round trips. One database with the traffic of a generator's busiest one shows the same, at a low load:

```sh
baltradb testbed --query-nodes 2 --storage-nodes 3 --round-trip 25ms baltradb workload fleet --databases 1 --active-percent 100 \
  --connections 250 --rate 2200 --migration-rate 0 --churn-rate 0 --warmup 10s --duration 8s
```

It starts 66 blocks per second, and 15 of them update the same row. Two queues then grow:

- A block holds that row's lock for about 110 ms, so the row admits nine per second.
- A new class of blocks runs one at a time for its first 32 blocks, which takes 3.5 s.

The waiting blocks occupy the app's whole connection pool. Its reads wait for a connection, which explains their p99.

## Changes

Each row adds to the one above, and is one run.

| Version | Timeouts in the first 10 s | In the next 8 s | Blocks' p99 then, ms | Reads' p99 then, ms |
| --- | --- | --- | --- | --- |
| Before | 135 | 116 | 6,029 | 1,122 |
| An update that returns only its primary key is blind, and so can be deferred to `COMMIT` | 86 | 0 | 2,425 | 2,294 |
| A class without visible reads leaves admission after two commits | 0 | 0 | 291 | 88 |

ORMs append `RETURNING id` to learn whether the row exists. The value is the one that the statement supplied, so it reveals nothing more than the
row count. That holds only for types whose equal values are identical, and not for `numeric` or `citext`.

## Mutex queues on the query node

On 80 + 40 VMs at 400,000 operations/s, 89 operations still timed out, and reads waited for connections. Larger pools should have helped. With 6,000
connections per query node, the nodes collapsed instead, on four of their eight cores and with 3,000 to 5,000 threads.

**Wrong guesses:** the processor count, and the event loop. In one run, ten nodes each had a fixed eight processors, a count that grew with the gate's
queue, no event loop, or the defaults. All shed statements, and those with the defaults the fewest.

A goroutine dump showed the cause. A running statement is locked to its thread, so each waiter for a mutex takes a thread, and each handover a thread
switch. A queue, once formed, is then served more slowly than it grows. Two mutexes had such queues:

- **The overload gate's.** Its dispatcher queued behind the arrivals for every round. An arrival now uses a lock-free stack if the mutex is taken.
- **That of Go's list of pools.** Every plan had a `sync.Pool`, which takes it at its first use after each garbage collection. A plan now has a weak
  pointer to a channel of cursors.

| 240,000 connections, one run each | `53000` | Timeouts | Read p50, ms | Cores per query node | Its threads |
| --- | --- | --- | --- | --- | --- |
| Before | 2.4% | 2.5% | 1,221 | 4.0 | About 3,000 to 5,000 |
| The gate's fix, with cold caches | 0.003% | 0.3% | 134 | 3.6 | 900 to 5,000 |
| Also the pools', with cold caches | 0.003% | 0.03% | 89 | 2.9 | 29 to 122 |

The later rows also contain the other changes to the query node since `86347a8`. Affinity to three query nodes, before these fixes, gave 4.0 write calls
per operation in place of 4.3, and 2.3 cores per query node in place of 2.7.

## What remains

Query nodes still shed 0.04% at that load, although most used only four or five of their eight processors. [The cause](fleet-cost.md#shedding-at-a-quarter-of-the-capacity) was found later.

A table counts as contended after 64 waits, so the first seconds still have blocks of up to 4 s. A block that returns the counter itself must
hold the row's lock, as in PostgreSQL, and is limited to one per four round trips.
