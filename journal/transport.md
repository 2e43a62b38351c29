# The node-to-node transport

## Problem

A point read crosses the transport twice, so its cost is a large part of the floor. Inherited figures for one call,
both ends, at 128 and at 1 in flight: unary gRPC 68 and 161 µs, a batched gRPC stream 9.3 and 132 µs, coalesced frames
4.2 and 67 µs. Frames were chosen on those, and the stream was built later (below).

On the test machine (AMD EPYC, nested virtualization) one socket write costs about 10 µs and waking an idle processor 20
to 50 µs. So the design minimizes those two, and copies and allocations hardly matter.

## Echo between two processes

`GOMAXPROCS=4 go test ./internal/rpc -bench Call`, CPU of both processes per 100-byte call, mean of two alternating runs.

| Step | 1 in flight | 4 | 16 | 128 |
| --- | --- | --- | --- | --- |
| The sender writes inline, or a flusher goroutine does from 4 in flight | 204 µs | 87 | 35 | 31 |
| + `RawSyscall` for reads and writes (`rawio`) | 125 | 59 | 25 | 29 |
| + replies corked until the reader's buffer is empty | 112 | 53 | 18 | 9.0 |
| The last, with `GOMAXPROCS=1` (one run) | 93 | 31 | 8.5 | 2.4 |
| The last, both processes pinned to one core (one run) | 29 | 18 | 7.3 | 2.4 |

TLS added 0 to 5 µs to the first row.

- **Wrong guess:** that the number of unanswered calls tells a server when to batch. A handler that answers inline
  always sees zero, so every reply was its own write.
- An ordinary system call wakes the runtime's monitor thread if the process was idle, and that thread then polls every
  20 µs. It was 26% of the profile at one in flight.
- The cork is per endpoint and not per connection, because a read's reply is written from the reader of another
  connection: the one that delivers the leadership confirmation.
- Three quarters of a lone call's cost is waking idle processors, as the pinned row shows.

## Each mechanism by itself, under SQL

pgbench, prepared point SELECT on one database, three storage and two query nodes with `--node-cpus 2` on four cores.
Cluster CPU per query, one run of 2 s each; the column for one client is noise.

| Variant | 1 client | 16 | 128 |
| --- | --- | --- | --- |
| As built | 384 µs | 75 | 35 |
| Always write inline | 368 | 71 | 41 |
| Always write from the flusher | 376 | 65 | 45 |
| The flusher does not yield before it writes | 366 | 86 | 65 |
| No cork | 346 | 88 | 49 |

The yield matters most. Without it the flusher, which Go runs next, writes before the other runnable sessions have
queued their requests.

## Frames against a batched gRPC stream

The commit "Carry the frames over a batched gRPC stream" sends each batch of frames as one message of a bidirectional stream,
with a byte codec and windows too large to block, which is gRPC at its cheapest. The next commit removes it. Three storage
nodes and one query node on four cores of a quiet machine; medians of three alternating runs of 1 or 2 s:

| Load | Frames: per second, CPU µs | gRPC: per second, CPU µs |
| --- | --- | --- |
| Prepared read, 1 client | 2,708, 371 | 2,105, 604 |
| Prepared read, 32 clients | 29,939, 87 | 25,044, 124 |
| Prepared read, 128 clients | 51,970, 63 | 40,828, 84 |
| Update, 32 clients | 9,757, 284 | 7,481, 396 |
| Update, 128 clients | 19,993, 157 | 19,350, 174 |
| App mix, 128 connections, closed loop | 17,186, 198 | 14,344, 228 |
| App mix at 8,000/s | 387 µs, p99 13.8 ms | 396 µs, p99 23.3 ms |

The noisy test, shortened (`--idle 1000 --quiet 4s --ramp 5s --hold 5s --viral-rate 10000`), with five nodes of two processors on seven
cores. The variants ran at the same time on different cores, three times; p99 in ms:

| | Frames | gRPC |
| --- | --- | --- |
| First query, beside viral reads | 14.8, 6.7, 7.9 | 14.7, 7.6, 7.7 |
| First query, beside viral writes | 13.4, 9.7, 12.0 | 16.5, 12.9, 14.9 |
| Viral reads | 5.9, 2.9, 3.6 | 6.7, 3.2, 3.7 |
| Viral writes | 13.9, 15.0, 14.0 | 18.7, 17.2, 17.7 |

gRPC adds a reader and a writer goroutine to each direction, and each hand-off can wake a thread. Frames stay.

## Larger batches

With 32 clients, a query node made 0.94 writes to storage per point read, and with 128 clients 0.48. Two attempts to share more,
each measured by alternating runs on a busy machine, gained nothing and were not kept:

| Attempt | Writes per read, 32 and 128 clients | CPU µs per read at 32 and 128 clients, before and after |
| --- | --- | --- |
| One flusher for all connections, used when the process has 8 calls in flight | 0.74, 0.47 | 123 and 78; 126 and 86 |
| The same, waiting 60 µs on a `timerfd` | Not counted | 122 and 98; 122 and 98 |
| The same, waiting 200 µs | Not counted | 122 and 98; 132 and 91 |

## What remains

In the app mix at 8,000 operations/s on four cores (409 µs per operation), the transport's writes are 11% of the
profile and all socket reads 5%. Parking and waking threads is 19%, and the monitor thread, which the log's `fdatasync`
wakes, 6%. Not tried: skipping the read that returns `EAGAIN`, worth about 1.5%, which TLS's pull interface prevents.
Fewer processors per node spin less: with five nodes on those four cores, `--node-cpus` 4, 2 and 1 gave 404, 369 and
351 µs, in one run each.

## Other decisions

- Lanes are separate connections. Priorities within one would still queue in the kernel's socket buffer.
- Calls and replies above 32 KiB are fragmented between the small frames. One-way messages are not, to keep their order.
- Every node derives the same Ed25519 key from the cluster secret and pins it. A certificate authority would add
  issuing and expiry, and no protection, since every node may do everything.
