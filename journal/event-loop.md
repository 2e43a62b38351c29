# An event loop on the query node

## Problem

At the fleet's load, a query node made 1.4 context switches and 2.9 reads per statement. At saturation its profile was flat, yet a point
read took 25 to 35 µs of user time. The samples sat on the first load from each of the session's objects, at about 200 ns each: Go resumes a
session on any core, twice per statement, and its state is then in another core's cache.

| Per point read, on the query node | Floor | Go's scheduler | The loop |
| --- | --- | --- | --- |
| Reads of a socket | 1 | 2.2 | 1.1 |
| Writes to a socket | 1 | 1.7 | 1.1 |
| Context switches | 0 | 0.20 to 0.25 | 0.03 to 0.07 |
| Goroutines made runnable | 0 | 3 or more | 0, with one worker |

## Design

Each connection is a coroutine (`iter.Pull`), and so is the reader of each connection to storage. A worker polls a private epoll instance and resumes a
batch of them on its own thread. Their requests then share one write per storage node, and their writes to clients follow together.

- **Only two waits stay in the loop:** for a socket, and for a call. `Meter.Pause` already precedes every other wait, and a time slice's end precedes
  long work. Both detach the coroutine: the loop continues on a new goroutine, and the session is an ordinary one until it next waits for its client. So
  slots, the gate and the watchdog work as before.
- **A supervisor** detaches a task that has done neither within 1 ms. It checks every 5 ms, or every millisecond after repeated stalls.
- **Workers** are added while a batch of 1 ms waits for each. When every processor has one, the backlog closes the overload gate.
- **Pacing.** If the round trip to storage is at least 1 ms, an idle loop polls once per quarter of it. That replaces the [send window](send-windows.md).
- **Go cannot switch from a coroutine that is locked to its thread,** and the meter locks one. The meter tells the task, which then blocks as a goroutine.

## Measurements

Cluster CPU time per statement in µs, and in parentheses the query node's part and the statements per second. Three storage nodes and one query node share
four cores of a quiet machine, with 64 clients. A cell is the median of seven alternating samples of 0.3 s. These are of the first prototype, whose workers shared each batch.

| Variant | Prepared read | App mix, 64 databases |
| --- | --- | --- |
| Go's scheduler | 61 (44; 49,200) | 159 (75; 20,200) |
| The same on one processor | 56 (35; 26,700) | 192 (72; 13,000) |
| Loop; a worker per 0.5 ms of backlog | 51 (32; 35,800) | 156 (65; 19,100) |
| The same, writing to each client at once | 51 (35; 31,200) | 156 (69; 19,700) |
| Loop; a worker per 2 ms | 45 (27; 34,100) | 147 (53; 17,800) |
| Loop; one worker | 46 (28; 32,200) | 147 (52; 17,600) |

One query node and three storage nodes, 3 ms apart in `baltradb testbed`, at 10,000 app-mix operations/s on 300 databases; single runs:

| Variant | CPU, µs | Query node's part | Write calls | Read by key, p50 and p99 in ms |
| --- | --- | --- | --- | --- |
| Go's scheduler | 312 | 156 | 2.4 | 4.6, 11.5 |
| Loop without pacing | 263 | 114 | 2.4 | 5.7, 12.9 |
| Polls every 400 µs | 258 | 112 | 2.3 | 5.9, 13.2 |
| **Polls every 750 µs** | 241 | 105 | 2.1 | 6.2, 13.2 |
| The same; a worker per 2 ms | 216 | 89 | 1.9 | 7.8, 19.3 |

[A later comparison](fleet-cost.md) chose the last row.

## When it is on

The loop trades latency for CPU time, and in four cases that was a loss. `--event-loop auto` avoids those, and connections move between
the two pollers at their next read.

| Case | Finding, on a busy machine |
| --- | --- |
| Low load | The steady tenants' quiet p50 rose from 1.05 to 1.3–1.5 ms, and the CPU time by 9 to 28%. |
| Two processors | In the noisy test at 8,000 viral operations/s, the CPU time was within 7%, and the first query's p99 was 13 to 61 ms against 12 to 27. |
| Commits on loopback | The app mix lost up to 31% of its throughput. Storage then batched less, which cost what the query node had saved. |
| Reads on loopback | They took 51 to 71 µs against 59 to 84 at `540daa6`, but 64 clients got 21,000 to 27,000 per second against 36,000 to 52,000. `auto` included this case at `2fdf8c0`. |

With four processors and the loop on in the viral phases of that noisy test, the first query's p99 was 12 to 22 ms against 8 to 20, and the steady tenants' 8 to 16 against 5 to 12, in two
alternating runs on a busy machine. On an overloaded node, a light tenant's p50 was 1.1 and 1.4 ms with the loop, against 856 and 457 ms and `53000` without it.

## Wrong guesses

- **That the cost was system calls.** The first prototype halved them, and on a contended host saved nothing. The gain comes from one worker keeping
  the sessions in its core's cache. With several workers it mostly disappears: the app mix at 256 clients took 121 µs against 114.
- **That workers which share a batch cause those misses.** Giving each its own batch changed nothing measurable, since a session still changes
  cores between two batches. It was kept because it needs fewer queues.
- **That yielding to Go every millisecond is free.** It can move the worker to another thread. Yielding every 4 ms took a read from 52 to 45 µs on the query node.

## What remains

On a heavily contended host, the loop needs several workers
for 64 readers, and saves nothing (128 against 121 µs). Loops with fixed sets of sessions, each on its own core, would keep the gain at any load. They were not built.
