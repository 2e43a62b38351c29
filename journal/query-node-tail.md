# The tail of a busy query node

## Problem

In [the real test](real-test.md), the slowest first queries spent most of their time in `startup`, which needs no storage. On virtual machines, query nodes also gave `53000` while they used about a fifth of their cores.

The tables have three runs each, on ten cores of a separate machine of 32, beside two other variants. Rows of different tables are from different machines and commits. The figures are of the noisy phase, with 15,500 operations/s on one query node.

```sh
baltradb workload real --steer --databases 1500 --active-percent 20 --median-kb 80 --storage-nodes 3 --query-nodes 1 --node-cpus 8 --node-memory 16GiB \
  --network-threads 2 --rate 7500 --connections 1500 --modes reads,hot-mixed --viral-rate 4000 --neighbors 200 \
  --idle 1s --warmup 7s --mix 9s --ramp 4s --duration 13s --first-query-rate 60 --settle-timeout 0s
```

## New connections

Both [the admission queue](connection-admission.md) and [the overload gate](overload-gate.md) admit a fixed number per yield. They assumed that a yield is slow only if the processors are busy. But a yield wakes another thread, which can take milliseconds on a virtual machine.

- The queue admitted two steps per three to six yields, newest first. On a contended host that was below 120 logins/s: the slowest 1% waited 1,128 ms in `startup`, and 29 ms for their query.
  Now 100 steps and accepts per second and processor need no yield.
- In a trace of that run, a sixth of the statements waited at the gate, at a load of 1.8 of 4 processors. The gate now closes only if Go's scheduler has no idle processor, and its rounds double while it has one.

| Version | First query p99, ms | `startup` of the slowest 1%, ms | Viral p99, ms | CPU µs |
| --- | --- | --- | --- | --- |
| Before | 79, 51, 26 | 68, 9.0, 0.6 | 210, 151, 27 | 214, 192, 197 |
| Both changes | 35, 26, 38 | 3.2, 1.9, 0.4 | 50, 27, 36 | 215, 195, 201 |

They were not measured separately. Only the first can shorten `startup` directly, and only the second the viral statements.

Under real overload the gate may now protect a light tenant's tail less. `BenchmarkOverload`, changed to two processors and 16,000 statements/s, ran on a noisy machine. The light tenant's p50 was 2.4, 2.1 and 2.3 ms before,
and 2.0, 1.9 and 1.9 after. Its p99 was 58, 141 and 101 ms before, and 74, 156 and 151 after. None of its reads failed.

**Wrong guess:** that new sessions need a priority in the event loop. A login runs outside it. `pacedListener` yields before an accept, so at a low rate it delays no connection.

## The loop's backlog

The loop adds a worker when 2 ms of tasks wait for each. Once the load exceeds one worker, that backlog is permanent, and a statement passes it twice. The median was 13 ms, with a round trip of 3 ms.
Batches of 0.7 ms at every load cost 7 to 11% more CPU time in the app mix alone, for 0.6 to 1.5 ms. So they apply only while the workers' load exceeds one core.

| Version | App mix p50, ms | p99 | First query p99 | Viral p99 | CPU µs |
| --- | --- | --- | --- | --- | --- |
| Batches of 2 ms | 13.1, 13.0, 12.8 | 74, 72, 70 | 25, 30, 28 | 29, 63, 38 | 208, 201, 192 |
| 0.7 ms beyond one worker | 9.2, 8.7, 8.5 | 55, 50, 48 | 30, 26, 27 | 28, 33, 45 | 219, 217, 198 |
| **Also eight processors in place of four** | 9.3, 8.7, 8.6 | 55, 50, 49 | 26, 20, 19 | 27, 22, 20 | 223, 212, 199 |

The null server's p99 was 15 to 20 ms. The app mix's p99 is that of its pages of five statements.

## Garbage collection

With four processors, runaways can hold three slots and the collector's worker the fourth. In one trace, a collection marked for 418 ms with no idle processor, while the pauses took 3 ms and the assists 31 ms.
[The processor count](processor-count.md) doubled only before a collection that the heap's size announced, which excludes Go's periodic one and any during the growth of the headroom.
It now stays doubled while the event loop runs. The loop wakes few threads, so that cost no measurable CPU time.

| With a collection forced every 6 s | First query p99, ms | In a noisy range | Viral p99 |
| --- | --- | --- | --- |
| Four processors | 33, 27, 31 | 30, 25, 30 | 27, 27, 30 |
| Eight | 28, 27, 20 | 20, 29, 23 | 23, 27, 20 |

So twenty times the usual number of collections add about 5 ms to the p99. The live heap was about 175 MB in 1.2 million objects: plans 28% of them, cursors 24%, parsed statements 15% and catalogs 11%.
Their pointers were not reduced. A heap of a gigabyte was not measured.

## What remains

- **A login keeps its round trips.** [The options](first-query.md#round-trips-and-cpu-time-of-a-login) need a change in the client or a weaker authentication. Answering the TLS request before it arrives gains nothing, because it arrives with the accept.
- **One hot row with a trigger is limited by its serial execution.** At 20,000 operations/s on virtual machines, that took a third of a core in a flat profile, and the pool of 1,000 connections was full.
