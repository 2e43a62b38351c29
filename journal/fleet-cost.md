# The cost of an operation in the fleet: each mechanism by itself

## Problem

The mechanisms that save wake-ups and packets were built one after another, and several were measured only together, or on a busy machine.

## Method

A build had a switch for each mechanism. The variants ran side by side on disjoint cores of a quiet 32-core virtual machine, three times, and changed cores between runs.

```sh
baltradb testbed --query-nodes 1 --storage-nodes 3 --node-cpus 8 --network-threads 2 sh -c '
  baltradb workload fleet --databases 300 --active-percent 70 --connections 1000 --rate 10000 --warmup 3s --duration 4s
  baltradb workload noisy --idle 200 --runaway-rows 2000 --modes reads,writes --viral-rate 8000 --viral-connections 400 \
    --first-query-rate 150 --quiet 1s --ramp 1s --hold 3s'
```

CPU times are in µs per operation, and latencies in ms. A p99 is that of the first query. It rests on 600 samples, so differences below about 8 ms are noise.

## One query node at the fleet's load

At `ca9083a`, on eight cores. The default ran twice, which shows the noise.

| Variant | App mix, CPU | Write calls | Read, p50 | Viral reads, CPU | p99 beside them | Viral writes, CPU | p99 beside them |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 319, 313, 309 | 2.5, 2.7, 2.5 | 6.8, 6.4, 7.0 | 276, 245, 242 | 30, 28, 32 | 361, 347, 349 | 26, 22, 33 |
| Default again | 301, 277, 314 | 2.6, 2.6, 2.6 | 6.4, 6.2, 6.9 | 244, 238, 250 | 24, 27, 28 | 353, 300, 353 | 23, 28, 25 |
| `--minimize-cpus` | 295, 303, 286 | 2.7, 2.6, 2.7 | 5.3, 5.9, 5.1 | 251, 240, 229 | 30, 29, 31 | 315, 319, 317 | 42, 53, 43 |
| No event loop | 370, 355, 352 | 2.7, 2.6, 2.9 | 5.9, 5.7, 5.1 | 330, 306, 282 | 27, 25, 24 | 436, 423, 414 | 77, 32, 30 |
| No loop, always eight processors | 383, 386, 376 | 2.6, 2.9, 2.8 | 5.8, 5.4, 5.2 | 336, 321, 292 | 28, 26, 30 | 445, 429, 422 | 40, 29, 22 |
| No loop, no send window | 367, 374, 364 | 3.2, 3.8, 3.7 | 6.3, 5.1, 4.8 | 391, 378, 347 | 21, 24, 36 | 441, 434, 416 | 28, 29, 29 |
| Unpaced polls, and so batches of 1 ms | 295, 269, 272 | 2.5, 2.4, 2.4 | 7.5, 7.1, 6.9 | 266, 266, 263 | 23, 29, 26 | 364, 360, 356 | 25, 24, 34 |
| No held appends for the non-quorum follower | 326, 301, 299 | 2.7, 2.7, 2.7 | 6.9, 6.4, 6.3 | 260, 241, 239 | 29, 32, 30 | 395, 367, 372 | 32, 28, 28 |
| With a window for all appends and acknowledgments | 309, 287, 299 | 2.5, 2.6, 2.8 | 6.7, 6.2, 6.2 | 263, 242, 236 | 27, 35, 28 | 372, 316, 336 | 48, 25, 33 |
| Constant timeouts of 2 and 5 ms | 307, 303, 293 | 2.6, 2.6, 2.6 | 6.4, 6.4, 6.2 | 254, 263, 236 | 30, 30, 22 | 377, 386, 346 | 22, 45, 26 |
| No deferred leader write, no inline proposals | 310, 309, 310 | 2.5, 2.7, 2.7 | 6.4, 6.3, 6.3 | 251, 236, 247 | 30, 24, 28 | 358, 343, 335 | 32, 44, 20 |
| No io_uring | 324, 294, 297 | 2.7, 2.9, 2.7 | 6.7, 6.0, 6.1 | 248, 235, 241 | 25, 34, 24 | 383, 350, 371 | 37, 20, 23 |

Unpaced polls were cheaper than paced ones, which pointed to the batch size. A second series varied that. Its host was contended, so compare it only with itself.

| Variant | App mix, CPU | Write calls | Read, p50 | Viral reads, CPU | p99 beside them | Viral writes, CPU | p99 beside them |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Batches of 0.5 ms, as before | 325, 312, 317 | 2.5, 2.3, 2.5 | 6.7, 8.4, 6.8 | 256, 273, 255 | 23, 30, 21 | 347, 341, 329 | 37, 28, 35 |
| And the gate tolerates 3 ms, as in all rows below | 312, 305, 312 | 2.3, 2.4, 2.5 | 8.0, 7.4, 6.9 | 251, 263, 249 | 24, 28, 34 | 338, 344, 343 | 29, 38, 24 |
| Batches of 1 ms | 317, 299, 293 | 2.2, 2.2, 2.2 | 8.4, 9.5, 7.8 | 251, 262, 249 | 21, 24, 27 | 349, 329, 323 | 36, 24, 29 |
| Batches of 2 ms | 294, 278, 291 | 2.0, 1.9, 2.0 | 10.3, 11.1, 10.6 | 252, 261, 237 | 31, 30, 32 | 337, 325, 326 | 31, 33, 37 |
| 2 ms, unpaced | 298, 286, 281 | 2.0, 2.1, 2.3 | 11.6, 10.8, 8.6 | 269, 280, 275 | 30, 29, 27 | 359, 344, 354 | 33, 25, 30 |
| 2 ms, no deferred leader write | 279, 292, 283 | 1.9, 2.0, 2.1 | 11.2, 10.8, 8.6 | 246, 259, 235 | 28, 28, 28 | 328, 327, 324 | 31, 28, 28 |
| 2 ms, no io_uring | 289, 305, 280 | 2.1, 2.1, 2.2 | 11.7, 12.1, 9.1 | 255, 262, 244 | 33, 33, 28 | 342, 358, 351 | 30, 34, 36 |

## 24 query nodes

At `ca9083a`, on ten cores, with four processors per node and 8,000 operations/s:

| Variant | App mix, CPU | Write calls | Read, p50 | Viral reads, CPU | p99 beside them | Viral writes, CPU | p99 beside them |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 672, 621, 632 | 4.8, 4.9, 5.1 | 11.4, 10.4, 10.6 | 616, 566, 543 | 36, 29, 30 | 733, 689, 681 | 43, 37, 34 |
| `--nodes-per-database 3` | 653, 607, 608 | 4.7, 4.7, 4.7 | 11.2, 10.6, 10.6 | 510, 417, 426 | 27, 25, 28 | 689, 596, 610 | 31, 25, 31 |
| No batched confirmations | 731, 699, 694 | 6.6, 6.5, 6.6 | 6.0, 5.5, 5.2 | 662, 602, 616 | 36, 25, 25 | 741, 667, 682 | 34, 27, 27 |

## A first query's round trips

These need a network between the client and the query node, so they ran on 10 + 5 VMs with TLS. The load was `workload noisy` with 200 first queries per second, for 2 s
by themselves and for 3 s beside 10,000 viral reads per second. The VMs became slower during the series.

| Variant | Quiet, p50 | Query nodes' CPU per operation, quiet | p50 beside viral reads | p99 beside them |
| --- | --- | --- | --- | --- |
| Default | 22, 22, 24 | 5,961; 4,614; 4,253 | 23, 25, 35 | 48, 47, 60 |
| With direct TLS | 20, 27, 20 | 3,859; 3,941; 4,138 | 20, 35, 23 | 36, 63, 51 |
| With resumption | 21, 25, 32 | 3,859; 4,072; 4,351 | 23, 28, 38 | 42, 51, 71 |
| The header's read does not overlap the authentication | 24, 25, 37 | 3,727; 4,351; 4,499 | 22, 28, 40 | 47, 58, 78 |

[A controlled delay](query-node-affinity.md#round-trips) shows the round trip of direct TLS more clearly.

## The fleet's connections on 15 VMs

A patch let each query node choose at random among eight connections to each storage node. With 10 + 5 VMs at 50,000 operations/s, every node then has the load and the connections
of the fleet of 80 + 40. That model took 425 µs and 3.9 write calls per operation at the start of this work, where the fleet had taken 442 µs and 4.3. Single runs:

| Variant | CPU | Write calls | Read p50 of the faster generator | Outcome |
| --- | --- | --- | --- | --- |
| Two generators, at the start | 425, 422 | 3.9, 3.9 | 23, 31 | |
| Eight processors per query node, two per storage node | 421 | 3.9 | 27 | The query nodes lose what storage gains |
| [Huge pages](huge-pages.md), as in the rows below | 363 | 4.1 | 21 | Built |
| No gate | 357 | 4.0 | 20 | It had been closed for 10 to 60% of the statements, so it now tolerates 3 ms |
| And batches and polls of 3 ms, two processors per storage node | 316 | 3.7 | 26 | Batches of 2 ms were built |
| No gate and no loop, one processor per storage node | 329 | 4.0 | 20 | Saves a quarter of storage's time, but [one compaction delays everybody](processor-count.md) |
| Five generators, with the smaller [headroom](heap-headroom.md) | 348 | 4.0 | 17 | |
| And batches of 2 ms | 327 | 4.0 | 20 | |
| At 80,000/s: batches of 0.5 ms; of 2 ms with polls every 3 ms | 278; 288 | 3.7; 3.4 | 24; 30 | Longer polls were not built |

Without the patch, `540daa6` took 323, 321 and 325 µs, alternating with 367, 319 and 325 for batches of 0.5 ms. The first of those followed an overload. Batches of 2 ms then took 294.

**Wrong guess:** that the nodes' tunnels set the fleet's ceiling of 488,000/s. With one generator per query node, the model served the equivalent of a million.
The fleet's 16 generators had 30,000 operations/s each, and in the model a TCP connect from a generator with 25,000/s took up to 17 ms, against 4 to 5 ms at 10,000/s. So the generators probably were the limit.

## Shedding at a quarter of the capacity

A log of the gate beside `GODEBUG=gctrace=1` showed the probable cause of the fleet's `53000`. A query node at two cores' load ran on four of its eight processors. A collection then marked for 1.3 s, and the
gate stayed closed for 566 ms, beyond the 300 ms after which it sheds. The count could not grow, because `runtime.GOMAXPROCS` waits for the collection's end.

| Change | Effect |
| --- | --- |
| A gate that stays closed doubles the processors, and sheds only once all are in use, or after 2.3 s | No `53000` in the model up to 100,000/s, although the gate stayed closed for up to 729 ms. With three processors forced, 0.16% were shed at 50,000/s. |
| The processors double shortly before a large heap's collection | Marking took 220 to 350 ms in place of 480 to 710, in three alternating runs on one machine. A read's p99 was 42, 24 and 21 ms against 62, 37 and 22, on a host that was becoming quieter. Not run on VMs. |
| An empty plan cache no longer admits large plans at their first use | After the creation of databases, their `INSERT`s and syntax trees had been about half of the live heap. The gain was not timed by itself. |

A query node that is really overloaded still sheds. With three processors on two cores and 45,000 operations/s offered, it completed 26,500, 31,100 and 36,000 per second with batches of 2 ms, alternating with 22,700, 28,700 and 32,100 at 0.5 ms.
A first query's median was 51 to 60 ms against 51 to 77. The p99 of its join was 159 to 389 ms against 73 to 262.

## Decisions

The gains are those of the medians.

| Mechanism | CPU time saved | Cost in latency | Decision |
| --- | --- | --- | --- |
| [Event loop](event-loop.md) | 12% of the mix, 17 to 20% of viral traffic | 1 ms at p50; about 3 ms of the first query's p99 | On |
| Batches of 2 ms, with a gate that tolerates them | 8% of the mix, and a fifth of its write calls | 3 to 4 ms at p50 at 10,000 operations/s per node; up to 8 ms of that p99 | On |
| [Processors follow the load](processor-count.md), from four | 7% of the mix | None | On |
| The same from one | 5% of the mix, 10% of viral writes | p99 from 26 to 43 ms beside viral writes | A switch |
| [Affinity](query-node-affinity.md) | 4% of the mix, 11 to 25% of viral traffic | Lowers p99 by 3 to 6 ms | The operator's choice |
| [Send window](send-windows.md) for reads; paced polls | 19% and 7% of viral reads; the window saves a quarter of the mix's write calls | 0.6 ms at p50 | On |
| [Batched confirmations](read-confirmation.md) | 10% of the mix, and a quarter of its write calls | 5 ms at p50; 5 to 10 ms of that p99, from which a session's first reads are now exempt | On |
| Held appends for the non-quorum follower | 6% of viral writes | None | On |
| A window for the other appends and acknowledgments | Within the noise, and no write call | 0.7 ms per commit | "Give Raft appends and acknowledgements a send window", which the next commit removes |
| Timeouts from the measured delays | 7% of viral writes | None | On |
| [io_uring](raft-log.md#io_uring-by-itself) | 6 to 7% of viral writes, and 5% without a network delay; none of the mix | None | Stays |
| Inline proposals | None here; 11% in a closed loop of 64 clients without a delay (257, 245, 228 against 280, 275, 267) | None | On |
| Deferred leader write | None, but [a fifth of the syncs](raft-log.md) | None | On |
| Direct TLS; the overlapped header read | None | Each saves about one round trip at p50 | On |
| Resumption | Within the noise, with a P-256 certificate | None | Offered to clients |
