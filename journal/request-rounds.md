# Request rounds, and the event loop's queue

## Problem

At 83917fea a query node had five ways to make requests share packets: a timed send window, a ping window, paced polls, the pacing of freshness checks, and the leader's batched confirmations.
None of them held a commit, so each had its own append and syncs. On a network of 0.4 ms the event loop was off. At 3 ms a read's p99 had 0.2 ms of computing and 8.7 ms of queueing in the loop (inherited).

## Design

- **A task waits, not a frame.** `WaitForRound` parks the task before it encodes its request, and the worker resumes all parked tasks at the end of one batch. So the transport and the messages know nothing
  of rounds, and an urgent request does not split a round by taking its frames along.
- **A round starts one period after the previous one.** The period is 2.5 round trips, within 0.4 to 2 ms. The first request after a pause leaves at once, and a lightly loaded node has no loop at all.
- **These do not wait:** logins, a session's first four transactions (and so every HTTP request), blocks, holders of locks, and a task that has had a reply within the last period.
  The last rule keeps a join or a closed loop from paying for one round per step.
- **Polls are paced only while tasks are held,** three times per round. That replaced an estimate of the event rate.
- **Batches take half a period,** and at least 0.5 ms. The loop still counts as overloaded only from a backlog of 2 ms per worker.

## Method

`baltradb testbed` with one query node and three storage nodes, and `workload fleet --databases 900 --active-percent 33 --users 100 --connections 2400 --rate 10000 --first-query-rate 100 --warmup 14s --duration 12s`.
No database was isolated. Four variants ran at a time, each on eight cores of a quiet 32-core virtual machine, and changed cores between the three runs. The host took CPU time during the first run at 3 ms.
A cell has the three runs, or their median if it has two percentiles. CPU times are µs per operation of all nodes, and latencies ms. No operation failed, and no answer was wrong.

## At 3 ms

| Variant | CPU | Read p50 | Read p99 | Block p50/p99 | First query p50 | First query p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 83917fea | 228, 206, 219 | 12.4, 12.4, 12.7 | 18.8, 18.7, 19.3 | 53/93 | 13.7, 13.8, 14.0 | 20, 19, 29 |
| No batched confirmations, and no [forced flush](bounded-compaction.md#quiet-nodes) | 234, 198, 232 | 13.3, 10.4, 12.9 | 19.6, 18.2, 19.5 | 54/93 | 14.3, 13.1, 14.1 | 20, 20, 21 |
| And rounds, with batches of 2 ms | 231, 217, 194 | 13.6, 13.4, 13.2 | 21.1, 19.5, 19.7 | 54/93 | 14.0, 13.7, 13.5 | 24, 20, 20 |
| And batches of 0.5 ms | 264, 216, 254 | 8.3, 7.4, 7.7 | 16.9, 11.6, 20.2 | 31/59 | 12.9, 11.3, 11.8 | 23, 18, 32 |
| And a connection's first six reads outside the loop, as in the rows below | 284, 245, 242 | 9.0, 7.7, 7.8 | 22.1, 14.9, 11.6 | 32/57 | 14.5, 12.0, 12.1 | 36, 27, 17 |
| Batches of 0.25 ms | 290, 265, 240 | 8.4, 7.1, 6.9 | 21.1, 17.7, 10.4 | 28/59 | 14.2, 11.6, 11.4 | 33, 29, 18 |
| Batches of 1 ms | 271, 219, 239 | 10.8, 9.6, 9.4 | 69.1, 14.1, 15.9 | 39/68 | 15.0, 12.8, 12.6 | 57, 18, 21 |
| Two polls per round | 273, 237, 244 | 8.1, 7.8, 7.8 | 13.6, 11.6, 21.8 | 32/59 | 12.6, 12.0, 12.0 | 20, 17, 35 |

**Wrong guess:** that rounds would save 20 µs here, as they had on faster cores (inherited). On these, the load needs 1.2 cores of the query node. One worker then never catches up, and its queue of
2 to 3 ms already was a round, which each statement paid for three times. Rounds make that wait explicit, and pay it once. Only then can the batches shrink without more packets and syncs.

The short batches cost about 25 µs, most of it on the query node, where a second worker now runs often. They take 5 ms off a read, 22 ms off a block and 2 ms off a first query. A [second series](#the-whole-against-83917fea) chose 1 ms.
The first query's p99 rests on 12 samples, and no variant differs beyond its noise. Keeping new connections out of the loop gained nothing, [again](first-query.md#round-trips-and-cpu-time-of-a-login).

## At 0.4 ms

| Variant | CPU | Read p50/p99 | Block p50/p99 | First query p50/p99 |
| --- | --- | --- | --- | --- |
| 83917fea, without the loop | 336, 325, 346 | 2.3/5.5 | 11/21 | 5.9/10.8 |
| The loop with rounds, and batches of 2 ms | 209, 202, 199 | 9.0/15.7 | 36/69 | 8.1/13.8 |
| **Batches of 0.5 ms** | 210, 231, 241 | 4.1/7.4 | 16/27 | 6.1/10.4 |
| Two polls per round | 231, 223, 228 | 4.5/8.8 | 17/33 | 6.3/13.1 |
| One poll per round | 221, 241, 243 | 4.9/9.3 | 19/33 | 6.6/13.0 |

The last three rows kept a connection's first six reads out of the loop.

## When the loop is on

| Load | 83917fea | With the loop |
| --- | --- | --- |
| 256 clients in a closed loop at 3 ms, operations/s | 12,700, 12,800, 12,300 | 19,500, 19,500, 19,400 |
| 32 such clients at 0.4 ms | 11,500, 12,300, 11,700 | 7,200, 7,300, 7,500 |
| 32 such clients without a delay | 14,300, 15,300, 16,300 | 10,700, 10,200, 10,400 |
| 256 such clients on loopback, on five busy cores; one run | 25,500 at 129 µs | 27,500 at 112 µs; without the loop, 22,300 at 150 µs |
| Nodes of two processors at 7,000/s and 3 ms, CPU | 356, 320, 319 | 280, 239, 248; without the loop, 344, 347, 351 |
| Their first query's p99 | 32, 18, 20 | 34, 16, 21; without the loop, 21, 18, 19 |

**Wrong guess:** that the load alone could turn the loop on. A few clients that each wait for their answer lose a third of their rate to its queue, although no round holds them.
So below a round trip of 1 ms, the reads must also come from 128 connections within 250 ms. New connections do not count, and 64 keep the loop on: with 96 connections and 100 logins per second,
a read's p99 had been 12 ms, probably because the loop went on and off. Two processors now suffice.

## Outside the loop

**Wrong guess:** that freshness checks need no pacing once the loop serves every heavy load. A closed loop of 32 or 96 clients on loopback leaves it off. Three alternating runs on five busy cores:

| 96 clients | Write calls per operation | CPU |
| --- | --- | --- |
| 83917fea | 1.9, 1.9, 2.0 | 165, 173, 180 |
| Each check leaves at once, or after a yield to Go's scheduler | 2.4 to 2.8 | 177 to 238 |
| 83917fea, in a second series | 1.9, 1.9, 1.9 | 190, 178, 175 |
| **At most three checks in flight** | 2.3, 2.2, 2.2 | 197, 182, 211 |

The remaining writes are probably those that the ping window had saved. Such a load therefore costs up to a tenth more than at 83917fea, and `--event-loop always` is the remedy where CPU time matters more than its rate.

## Checking before the statement

A cached read waits for its check in the middle of the executor, about 40 calls deep, and resumes a round trip later with cold caches, now often on another worker. So the check is sent when the statement's first message has
arrived, the connection is suspended without a stack, and the statement then runs in one piece.

- **Which statements.** Each database remembers 32 hashes of texts whose first wait was a check. The prototype had tested for the word `SELECT`, which would cost `SELECT nextval(...)` or `SELECT ... FOR UPDATE` a round trip each time.
- **Why it is safe.** The check follows the arrival of the buffered input, so the statement may take effect at that moment. Its result lives in the session's meter, is used once, and ends with the meter's first pause.
  Every request to storage, sleep, lock wait and further read of the socket pauses the meter, so a second statement, or a read after a wait, has its own check.
- **Its cost.** No context of the statement exists yet, so the check has a timeout of 100 ms. The statement's time is also spent after the reply, and no longer during the wait for the round.

In one cluster on five busy cores, at 9,000 operations/s and 3 ms, 33 alternating turns of 2 s had medians of 140 + 89 µs (query node + storage) without it, and 132 + 82 with it. The query node's turns ranged from 121 to 171.

On quiet cores, below, it saved the query node only 0 to 3 µs at 3 ms, and -2 to 14 µs at 0.4 ms. It was kept, since six of seven comparisons show no loss there, but it is the first candidate for deletion.

## The whole against 83917fea

The same method, with 18 s of warm-up and 14 s of measurement. The host took CPU time during the first run. The new rows also have the other changes of the storage node since 83917fea.

| At 3 ms | CPU | Its query node's part | Read p50 | Read p99 | Block p50/p99 | First query p50 | First query p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 83917fea | 260, 232, 214 | 152, 136, 126 | 13.8, 13.4, 13.1 | 25.7, 21.2, 18.8 | 56/93 | 15.4, 14.3, 14.0 | 31, 23, 21 |
| Rounds, and batches of 0.5 ms | 291, 290, 264 | 169, 149, 137 | 8.6, 8.3, 7.7 | 20.4, 15.4, 13.1 | 34/58 | 13.6, 13.2, 12.0 | 29, 25, 20 |
| And early checks | 291, 276, 241 | 169, 147, 134 | 9.2, 8.1, 7.8 | 21.8, 15.4, 12.4 | 33/54 | 14.5, 12.3, 11.9 | 31, 22, 19 |
| **And batches of 1 ms** | 261, 240, 230 | 153, 137, 123 | 10.4, 10.0, 9.6 | 23.2, 16.3, 14.1 | 40/65 | 13.6, 12.7, 12.5 | 29, 20, 17 |

| At 0.4 ms | CPU | Its query node's part | Read p50/p99 | Block p50/p99 | First query p50/p99 |
| --- | --- | --- | --- | --- | --- |
| 83917fea | 338, 326, 341 | 201, 194, 194 | 2.3/6.3 | 10/24 | 5.8/12.5 |
| Rounds, and batches of 0.5 ms | 260, 248, 290 | 146, 134, 149 | 4.6/9.0 | 18/32 | 6.6/13.8 |
| **And early checks** | 280, 260, 251 | 148, 127, 135 | 4.6/8.5 | 17/29 | 6.6/11.4 |

At 3 ms, batches of 1 ms give nearly the tail of 0.5 ms for a tenth less CPU time, so a batch is half a period. The result costs as much as 83917fea, and takes a quarter off a read and a block.

**The aim of 0.55 times the CPU time is missed:** it is 1.03 at 3 ms, and 0.77 at 0.4 ms. What stands in the way:

- The query node's profile is flat. In one on busy cores, the statements' code took 46% and system calls 30%, and no Go function had over 1.4% by itself.
  As long as the load needs more than one core, the loop can only trade a queue against a second worker. A shorter path for reads would end both.
- Rounds exempt blocks, whose requests and confirmations are about 0.25 calls per operation. In the long batches of 83917fea they shared packets, which probably explains the 0.2 further write calls.
- In storage, the scheduler took 17%, log syncs 13% and the memtable's skiplist 10%.
