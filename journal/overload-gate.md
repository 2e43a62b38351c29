# Overload of a node: a self-clocking gate

## Problem

400 tenants, each within its budget, offered a query node more than it could serve. Requests waited in Go's run queues and in
socket buffers, in order of arrival. Goodput fell to 20/s, nobody got `53000` (inherited), and a light tenant waited with the rest.

## Options

| Option | Result |
| --- | --- |
| A limit on running statements | Not built: Go runs only as many as it has processors, so the limit would never be reached. |
| A fair-share rate with a feedback controller | Not built: it needs an estimate of the capacity, and noise from the machine would shed requests. |
| **A dispatcher that admits a batch and yields through the network poller** | Kept. It runs again when a processor has nothing else to do. |

## Measurements

The load is 400 databases with 8 connections each, on two query nodes of two processors. Two thirds of the statements hash 500
rows, and the rest update one. One more tenant reads a row every 10 ms. These are single runs of 5 s at 32,000 statements/s on a
busy machine, where about 21,000/s is the capacity.

| Admitted per processor and round | Completed per second | Their p50, ms | Light tenant's p50 and p99, ms |
| --- | --- | --- | --- |
| No gate | 21,500, with a growing backlog | 766 | 116, 336 |
| 2 | 12,970; 14,286 | 39 | 3 to 4, 36 to 41 |
| **8** | 14,561; 19,596 | 33 to 43 | 6 to 8, 26 to 37 |
| 24 | 17,629 | 53 | 18, 45 |

With 2, the processors idled 14% of the time. A refusal costs a read and a write of the socket, so goodput still falls as the
excess grows.

## Storage nodes

A storage node evaluates short requests on the connection's goroutine, so its backlog was in socket buffers too. The first request of a transaction
now passes the same gate. A closed gate costs a goroutine per request, so it closes only at a scheduling delay of 3 ms. One storage node on one core, 400
databases that filter 500 rows, single runs:

| Offered per second | Completed, before and after | Their p50, ms | Light tenant's p50 and p99, ms, before and after |
| --- | --- | --- | --- |
| 10,000 | 9,999; 9,996 | 1; 1 | Under 1, 12; under 1, 12 |
| 20,000 | 16,682 with a growing backlog; 12,788 | 337; 36 | 159, 731; 2, 59 |
| 30,000 | 16,522, and 5,100 timeouts; 19,894 | 1,566; 38 | 135, 274; 1, 57 |

## Expensive statements

With statements of 400 µs, a round of eight took over 3 ms, and a light tenant's read needs several rounds. A statement now counts up to four times, by its
tenant's previous one. On one processor at 6,000 offered per second, in single runs, the light tenant's p50 fell from 17 to 4 ms, and 2,158 statements per
second completed in place of 1,274.

A tenant that reads 100 rows per second uses more than a 400th of one processor, so among 400 tenants it was shed like them. A refusal costs about as much as
such a read, so the first 2 RU of a statement no longer count. That change was not measured by itself.

## Wrong guesses

- **New tenants first, as in FQ-CoDel.** At 40 statements/s each, all 400 tenants were new. The light tenant's p50 was 33 to
  45 ms, and it was shed too. Ordering by CPU time gave 12 to 14 ms.
- **Replies from storage arrive in bursts, so statements should queue again after their first read.** It gained nothing. A trace
  showed only 25 reads in flight; the delay was four rounds of 2.3 ms.
- **A wait of 50 ms means overload.** At 60% of the capacity, 0.3 to 3% of the statements were shed; one garbage collection
  marked for 34 ms. Nothing is now shed in the first 300 ms of saturation.

## Throughput beyond saturation

`BenchmarkOverload` once fell from 1,848 to 1,160 completed statements per second at six times the load, and from 10,000 to 6,488 on a storage node. The same gate later gave 1,781 and 1,908, and
17,192 and 17,566. The fall follows the cost of a system call on the machine. Three VMs ran one binary at once:

| Saturated node, and offered per second | Fastest VM | Second | Slowest |
| --- | --- | --- | --- |
| Query, 6,000 and 12,000 | 3,428; 3,386 | 2,149; 1,582 | 1,509; 1,045 |
| Storage, 20,000 and 40,000 | 15,351; 19,732 | 11,800; 10,786 | 8,596; 7,252 |

In a query node's profile at 12,000, socket calls took 27% and execution 43%. An explicit refusal needs one read and one write. Refusing more slowly was not built: the backlog would move
into the clients' pools, where it has no bound.

## Refusals below the capacity

On a fleet whose machines were 40% idle, 0.005% of the app mix got `53000`, and 0.28% in the warm-up (inherited). The messages were not recorded, so the cause below is from reading the code, and is not confirmed.
Pausing a primary for 250 of every 400 ms, at 5,000 statements/s on a busy host, decided nothing: with either rule, one run refused no statement during the pauses, and the other overloaded the query node.

The gate opens only after a round without any waiter. At a steady load, or beside one viral database, it can stay closed for long without a backlog, and 300 ms of that counted as overload.
From then on, a storage node shed every request that had waited for 50 ms and 16 rounds. A machine that loses its processors for a moment has such a backlog in its sockets, and the fleet's storage threads waited for a core as long as they ran.

A statement is now shed only if **its own database** has had waiters for 2 s without a break. A round counts at most 50 ms toward that, so a pause of the process is no overload. This replaces the count of rounds, the 300 ms, and the separate
wait for more processors. A longer limit for the whole node would not do, because one viral database keeps a backlog for as long as it likes. The cost is that a real overload builds up 2 s of queue before its first refusal.
