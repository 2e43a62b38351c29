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
confirmation showed no gain in total CPU time at 32 clients; it ran under heavier outside load. The app mix and the noisy
test were not run with leases.

## Choice

Confirmation is the default. The lease is faster, but a read can be stale if a leader's monotonic clock stops while its
peers' clocks run, and no guarantee may depend on a clock. It is available as `--read-lease`.
