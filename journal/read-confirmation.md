# Quorum-confirmed reads against leases

## Problem

A leader must know that it still leads before it releases a read. Raft's `ReadIndex` does that with one heartbeat round
per group, through the Raft loop, and wakes quiescent groups.

## Confirmation

The leader asks a majority whether its term is still at most the leader's. A follower answers from one atomic value on the
socket's goroutine. One request per peer is in flight, and the reads of all ranges share the next.

The first design also compared range generations on the followers, to notice a split that was applied elsewhere. That is
unnecessary: within its term only the leader can propose one, so it stops confirming when it does.

`BenchmarkConfirm`, CPU µs per read over three stores in one process, one run:

| Reads in flight | 1 | 16 | 256 |
| --- | --- | --- | --- |
| 1 range | 64 | 12 | 2.7 |
| 256 ranges | 72 | 29 | 5.2 |

## Asking the voter from the query node

With the leader's confirmation, a read waits for two round trips in series: query node to leader, and leader to voter. The
proof needs only that both nodes were asked after the read began, not that the leader asks. So the leader names a *witness*
(node, boot ID, range, replica ID, term), the query node caches it with the route, and sends each later read and its
confirmation at once. The leader replies without confirming only if the request names the witness that it would choose now,
so a membership change, a seal or a restart of the voter falls back to the leader's own round. A witness that refuses, or
answers 5 to 10 ms after the leader, costs one repetition of the read, and the range then uses no witness for 1 s. With five
voters no single witness suffices, and the leader confirms.

In the same commit, the later reads of a statement need no confirmation at all if home holds the whole database: the first
read checked the header, and any node that has applied the snapshot holds the same rows at it.

`pgbench --select-only --protocol prepared`, which has one read per statement and so shows the witness alone. Four cores of a
busy machine, medians of five alternating 1 s runs:

| Clients | Reads/s, leader confirms | Reads/s, witness | CPU µs, leader confirms | CPU µs, witness |
| --- | --- | --- | --- | --- |
| 1 | 2,033 | 2,675 | 440 | 402 |
| 8 | 10,101 | 13,639 | 206 | 174 |
| 32 | 27,048 | 38,742 | 91 | 75 |
| 128 | 38,988 | 46,313 | 82 | 78 |

The app mix at 8,000/s did not change in that run (392 and 395 µs), although its joins also skip confirmations. Wrong guess:
that confirmations would be nearly free there, because they share writes with the requests to the witness's own ranges. At
that rate few frames share a write.

Each read has its own confirmation. The commit "Share one confirmation among the reads of a range" bounds those in flight per
range, and lets later reads share the next. It gained nothing, and on a slow network a read would wait for up to two round
trips, so the next commit removes it. CPU µs per operation, medians of six or seven alternating runs on a busy machine:

| In flight per range | Read, 8 clients | 32 | 128 | App mix, 128 connections |
| --- | --- | --- | --- | --- |
| One per read | 161 | 55 | 74 | 234 |
| At most 1 | 158 | 53 | 85 | 243 |
| At most 2 | 154 | 53 | 77 | 238 |

At 128 and 256 clients the baseline, whose leader confirms, used 32 to 47 µs per read, and the witness 41 to 53. Letting the leader
confirm beyond 24 reads in flight did not recover that: 149 and 132 µs at 32 and 128 clients became 166 and 133, and 183 and 129
without any witness. It was not kept.

A flaw of all the 1 s pgbench runs here, in transport.md, processor-count.md and query-node-hot-path.md: 128 clients spend about half
a second connecting, and the logins' CPU time is included. That inflates the figures for 128 clients and dilutes their differences.

## Batches on a busy leader

With 40 query nodes and 80 storage nodes, a connection carries about 125 requests per second, so no confirmation shares a packet: they are
two of a read's five write calls. The leader's own confirmation costs two packets per peer and round trip, for any number of reads. So a
leader counts the requests that follow 2 ms of silence on their connection, and from six per round trip on it tells senders to leave reads without
locks to it. A read that holds a lock still asks the voter, because other transactions wait for it. With a few query nodes, or a round trip of
0.2 ms, the count stays below six.

Five storage VMs of four cores and 40 query VMs of one, at 25,000 operations/s, in three alternating runs:

| | The sender asks the voter | The leader batches |
| --- | --- | --- |
| Write calls per operation | 5.8, 5.7, 5.6 | 4.2, 4.1, 4.2 |
| Node CPU per operation, µs | 554, 558, 560 | 517, 540, 548 |
| The same for the whole VMs, with their network tunnels | 1,438, 1,389, 1,428 | 1,302, 1,310, 1,335 |
| Read by key, p50 ms | 15, 18, 14 | 19, 21, 21 |

It buys 7% of the machines' CPU time for about one round trip per read, and only at a load where that CPU time limits the cluster. I had expected 15 to 20%.

## Lease

A confirming voter also promises not to vote for the lease's duration, and the leader skips confirmations for seven
eighths of it. The lease is per range and term, ends with a membership change, and ends for the term with a transfer. A
restarted node does not vote for 500 ms. An idle range holds no lease, so a database's first query gains only if a
neighbor was read just before.

`pgbench --select-only --protocol prepared`, three storage nodes and one query node on four cores of a shared virtual
machine, 2 s runs, three alternating runs each, lease of 200 ms:

| Clients | Mode | Reads/s | p50 µs | Storage CPU µs per read |
| --- | --- | --- | --- | --- |
| 1 | Confirmation | 2,144–2,849 | 338–437 | 179–278 |
| 1 | Lease | 3,495–4,487 | 211–278 | 69–89 |
| 32 | Confirmation | 29,847–35,917 | 797–1,010 | 22–26 |
| 32 | Lease | 46,207–50,211 | 597–646 | 12 |
| 128 | Confirmation | 38,158–51,305 | 1,964–2,573 | 12–16 |
| 128 | Lease | 51,337–62,659 | 1,572–1,960 | 8–9 |

The query node adds 29–51 µs per read at 32 and 128 clients in either mode. An earlier experiment that merely skipped the
confirmation showed no gain in total CPU time at 32 clients; it ran under heavier outside load. 

Against the witness, on four cores of a quiet machine; medians of three alternating runs of 1 or 2 s:

| Load | Witness: per second, CPU µs | Lease: per second, CPU µs |
| --- | --- | --- |
| Prepared read, 1 client | 2,708, 371 | 4,116, 208 |
| Prepared read, 32 clients | 29,939, 87 | 38,889, 68 |
| Prepared read, 128 clients | 51,970, 63 | 62,862, 50 |
| Update, 128 clients | 19,993, 157 | 20,393, 156 |
| App mix, 128 connections, closed loop | 17,186, 198 | 18,826, 185 |
| App mix at 8,000/s | 387 µs, p99 13.8 ms | 376 µs, p99 10.6 ms |

The noisy test, shortened (`--idle 1000 --quiet 4s --ramp 5s --hold 5s --viral-rate 10000`), with five nodes of two processors on seven
cores. The variants ran at the same time on different cores, three times; p99 in ms:

| | Witness | Lease |
| --- | --- | --- |
| First query, quiet | 7.8, 6.4, 8.2 | 7.9, 7.8, 6.3 |
| First query, beside viral reads | 14.8, 6.7, 7.9 | 11.3, 6.9, 7.4 |
| First query, beside viral writes | 13.4, 9.7, 12.0 | 15.6, 10.1, 10.6 |
| Viral reads, and their CPU µs | 5.9, 2.9, 3.6; 309–331 | 4.7, 3.2, 3.3; 252–275 |

A first comparison showed no difference at all, because `baltradb dev` does not pass `BALTRADB_READ_LEASE` to its nodes. It
did show the noise of such runs on a busy machine: up to 8% in CPU time with 32 or more clients, and 23% with one.

## Choice

Confirmation is the default. The lease saves a fifth of a read's CPU time and nothing at p99. Under it a read can be stale
if a leader's monotonic clock stops while its peers' clocks run, and no guarantee may depend on a clock. It was available as `--read-lease`
until after 83917fea, and was then deleted: it took 95 lines of its own, and a special case in every vote.

## Without batches

The leader's batches were deleted after 83917fea, because steering gives a query node few leaders, and [rounds](request-rounds.md) share their packets. Without steering, 16 query nodes at 6,000 operations/s
and 3 ms gave these figures, by the method of that entry:

| | Batches | The sender always asks the voter |
| --- | --- | --- |
| Read by key, p50 ms | 12.9, 12.0, 11.5 | 7.6, 5.5, 5.8 |
| Its p99 | 20.9, 17.7, 16.2 | 19.7, 10.6, 11.1 |
| CPU µs per operation | 720, 684, 653 | 755, 707, 725 |
| Write calls | 4.4, 4.5, 4.5 | 5.8, 6.3, 6.3 |
| First query, p50/p99 ms | 14.1/27, 12.7/20, 12.0/18 | 17.8/40, 12.4/23, 13.2/23 |

The first query had been exempt from the batches, so it gains nothing, and pays for the further packets on these eight cores.

## The slower follower

A read waited for one fixed follower, for up to two timeouts of 5 to 50 ms, and was then repeated. A follower that was short of CPU time therefore delayed the reads of ranges that it did not lead.

| Option | Verdict |
| --- | --- |
| Always ask both | Not built. A read would have six packets in place of four, and wake a third node. |
| Ask the other after a delay | Not built. The read still loses that delay and a round trip, and needs a timer. |
| Switch to the other after a late answer | Not built. It does not help if both stall now and then, as on a contended host. |
| Ask both for 10 s after an answer that came 4 ms after the leader's, and for logins | Chosen |

The sender cannot choose the second voter itself, because only the leader knows the current members and their verified boot IDs. So the leader names both, from cluster version 7 on, and skips its own
confirmation only if the request names no other. In the storage simulation, with one follower 4.5 ms late, no login and at most one read in 20 waited for it. The effect on a real fleet was not measured by itself.
