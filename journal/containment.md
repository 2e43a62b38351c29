# Containment: code that does not meter itself

## Problem

Every loop of the SQL packages had to step its meter, and every buffer had to be charged. Much code did neither. On nodes of
1 GiB (inherited figures), one statement took a query node past 4 GB, 20 s of CPU were charged as 0.7 s, and a statement held a
core after its timeout, its client's disconnection and its database's deletion. Two statements overflowed a stack and ended
the process. Fixing these one by one would leave the next library call uncontained.

## The parser's stack

A guard estimated a tree's depth from its tokens. The column labels `case` and `end` fooled it.

| Option | Result |
| --- | --- |
| A better estimate | It is a second grammar, and would be bypassed again. |
| The library's own stack check, through `copyObject` | Not built: its limit is fixed at 100 kB, and it covers neither the grammar's actions nor the encoder. |
| **A stack sized from the text, a check in every allocation of the tree's conversion, and our own encoder** | Kept. It depends on no rule of the grammar. |

The library's encoder moved each message once for every message around it. A 15 MB literal under 2,900 operators took 7.0 s
(inherited), and now takes 0.11 s, like the flat text. A point read parses in 17 µs, against 34 µs (inherited).
PostgreSQL's scanner is quadratic in a run such as `/*/*/*`, so the lexer bounds the bytes that it would read twice.

Go's stack had the same fault in another form: 1,000 nested calls were allowed, and so was an expression 4,000 deep in each.
Limits on parts multiply, so the meter measures the stack itself.

## Ending work that does not check

| Option | Result |
| --- | --- |
| A check in every loop, found by a generated test | Covers neither libraries nor tomorrow's code. |
| Abandon the goroutine and answer the client | The core and the memory stay in use. |
| Run large calls in a child process | Small inputs can have huge results, so size does not tell which calls. |
| Hook Go's asynchronous preemption | Code with frequent calls is preempted synchronously first. |
| **A signal whose handler injects a panic at a safe point** | Kept, as the last defense. |

The handler unwinds the stack with the executable's function table. It acts only at an instruction where Go could preempt, which
excludes half-done write barriers, in a frame without deferred calls, and only if no frame above can hold a lock. The test of
`admission/thread` interrupts allocating goroutines during continuous collections; 18,000 interrupts caused no failure.
The table's format has a version number, and an unknown version disables the interrupts.

**Wrong guess:** allowing only the product's and the standard library's frames. A loop that allocates spends nearly all its time
in `memmove`, so no signal ever arrived at a safe point, and a node reached 1.7 GB. The runtime's copies are now allowed.

`test/containment` has 18,665 cases. With the watchdog alone, most already passed. The rest were buffers that `append` doubled to
300 MB, whose one copy also held up the collector, and the binder's memory. They now grow in pieces against the tenant's account.

A later full run on VMs failed ten cases. An unclosed `tsquery` formatted its whole text once per parenthesis. `reverse` ran in the runtime's conversions, and `set_config` in a package that is
not disposable. The notices of DDL and a series with a huge bound had no steps, and `COPY` grew its row by `append`. The run after those fixes failed one other case, whose error message repeats an input of 30 MB.

At `4104b03`, a full run with the strict limits took 453 s on five query nodes, beside other work that kept 40 to 50 threads runnable on 32 cores. Two cases failed. A `CUBE` with 1,000 further keys
was undercharged, because a row's 4,096 sets counted one step each, after all had run; each now counts its keys. A `COPY` of a row of 120 MB ended 350 ms after its cancellation. It then passed
six of six runs unchanged.

At `92c2cdd`, all cases passed with `-tolerant`, in 680 s on four query nodes, with 40 to 70 runnable threads.

## What a statement costs

Elapsed time varies twofold with the load. A thread's CPU time still varied by 35% on a shared virtual machine, and reading it
cost 0.8 µs. So the charge is 40 ns for each step, which does not vary, within 0.85 to 2.5 times the CPU time, which catches the
work that steps miss. A short statement reads no CPU clock until one of its tenant's runs has taken longer than its steps explain.

26 statement shapes ran on four cores, alone and then beside eight busy processes and another tenant's loop. The second cost
divided by the first:

| Charge | Range | Within 10% |
| --- | --- | --- |
| Elapsed time | 0.81 to 2.19 | 8 of 26 |
| Steps, bounded by CPU time | 0.99 to 1.01; in a second run, two shapes gave 0.46 and 0.80 | 26 and 24 of 26 |

Those two were a small DDL statement and a window function, whose first measurement was high. The steps of windows and sorts
were raised afterwards. The price of a stable charge is that statements with cheap steps, such as scans, cost up to twice what they did.

**Most steps were too few.** With the bounds removed, the steps of 71 shapes explained from a ninth to all of their CPU time: `j::text::jsonb` had 31 RU of steps
and 274 RU of time, and a PL/pgSQL call 42 and 122. Such statements were charged by the lower bound, which follows the load. Results now count steps by their type and size, and so do
aggregated, sorted and sent values. That alone kept 67 of the 71 within 10%.

| Further cause | Change | Gain |
| --- | --- | --- |
| Planning and DDL run with cold caches; a page fault lands on a short run | The first 500 µs of steps count twice in the tolerance, and a tenant has a waiver of 5 ms that short statements refill. | A new text 1.53, then 1.23 to 1.45, then within 10%; DDL likewise from 1.47 |
| A row found in the scan cache cost a third of a seek | The first 64 rows of an index scan cost a seek each. | 20 rows by index: from 0.70 to within 10% |

**Wrong guess:** a read by key showed 0.39, which looked like noise. The benchmark's own reporting query was being planned for the second time.

Long scans still cost less from the cache. One price for both would overcharge a cached `count(*)` 50 times, or undercharge a scan from the engine as much.

Garbage collection runs on other threads, and made allocating statements cost up to 3.4 times their charge.

| Option | Result |
| --- | --- |
| 1 ns for each byte that the process allocates beyond an ordinary rate | Removed by `8fdbe97`. Go counts only per process, so a statement paid for its neighbors, and with many processors for nothing. |
| Nothing | 16 connections that filled their database's memory took 1.3 to 2.3 times their charge, over ten statements. |
| **A surcharge by the memory that the database holds** | 0.44 to 1.33 at 1% per MiB, together with the new steps. It was then halved. |

**The cost to the app mix** is 2.3 to 4.0% of all nodes' CPU time. That is the share of the samples in package `admission` and in the runtime below it, in profiles of 10 s at
saturation, on three VMs of eight cores, shortly before `dacfc96`. The buckets' mutex and the bytes of the reports are not included.

| CPU per operation, µs | Meter and buckets | Watchdog | Gate | Slots | All |
| --- | --- | --- | --- | --- | --- |
| 217 | 2.2% | 0.09% | 0.02% | 0.07% | 2.4% |
| 275 | 2.0% | 0.26% | 0.05% | 0 | 2.3% |
| 444 | 3.2% | 0.53% | 0.18% | 0.09% | 4.0% |

Alternating runs around the watchdog's introduction could not resolve it: 222, 192 and 178 µs before, and 183, 186 and 196 µs after.

```sh
bin/baltradb workload fleet --databases 64 --active-percent 100 --closed-loop --connections 64 --duration 7s --migration-rate 0 --churn-rate 0
```

## Loops of serial requests

A request unit is defined on busy nodes, where requests share wake-ups, messages and log writes. A loop in one statement shares none. Each wait beyond the first few
therefore has a fixed price, which `Meter.Resume` charges whatever the wait was for. CPU time of all nodes divided by the charge, in single runs of 1.5 s:

| Loop of | Before | With 240 µs per wait and 550 µs per commit |
| --- | --- | --- |
| Reads by key | 1.0; 2.2 on a busier machine | 0.62 |
| Commits | 4.1; 8.3 | 0.88 |
| Advisory locks | 8.1; 15 | 1.09 |
| `setval`; `nextval` | 5.9; 2.3 | 0.99; 1.08 |
| Creating and dropping a table | 3.4 | 1.36 |

Later runs on a busier machine led to 200 µs and 1 ms. No fixed price fits every machine, because a wake-up's cost varies far more than a computation's. The same binary on three
VMs at once gave 0.55, 0.91 and 2.3 for commits, and 0.67, 0.91 and 1.26 for a cross join. Minutes later the third VM, whose app mix ran at a quarter of the first one's rate, gave 7.7 and 1.9.
Concurrent loops do share wake-ups, so 16 loops of reads pay seven times their CPU time. A measured price would need CPU time per request on storage nodes, and would follow the load.

58 kinds of loop found further gaps, each about twofold: the bytes of large keys, row locks and searches of short texts now cost more. Loops that rewrite a row of 1 MB, or catch a
unique violation, still took 1.4 to 2.5 times their charge.

## Neighbors

The first query's p99 in ms, on nodes of two processors, three alternating runs on a quiet machine. The second column also
contains the other changes of that day. The quiet p99 was 5.4 to 8.0.

| `--runaway-kinds` | Before | After |
| --- | --- | --- |
| `huge-string` | 7.7, 8.8, 8.6 | 6.7, 7.9, 6.6 |
| `long-calls` | 33, 21, 17 | 11, 14, 12 |
| `huge-output` | 4,850, 799, 1,458 | 32, 32, 28 |
| `huge-parse` | 3,375, 227, 274 | 19, 20, 15 |
| `huge-plan` | 514, 11, 8.3 | 8.8, 12, 12 |
| `deep-recursion` | 130, 154, 127 | 9.6, 8.5, 18 |
| `queries`, with `--runaways 50` | 15, 52, 14 | 17, 17, 14 |

```sh
bin/baltradb workload noisy --idle 300 --viral 0 --modes reads --ramp 0s --quiet 2s --hold 3s --first-query-rate 150 --runaway-rows 4000 --runaway-kinds KINDS
```

Two connections that each began one long call in their free first slice occupied both processors. Work on a value of 64 KiB now
takes a slot first. By itself, on a busy machine, that took `long-calls` from 43 to 18 and `huge-output` from 118 to 28.

**The collector.** Execution traces of 1.5 s on two processors confirmed it as the cause of the tails. Beside `huge-parse`, `deep-recursion`,
`huge-output` and `huge-string`, a mark worker ran for over 3 ms 8 to 53 times, for up to 15 ms, while the runaway had the other processor. Short
statements then waited as long. Beside `long-calls`, which caused no collection, one did. Commit `e68f7c4` made a long statement sleep while the collector marks,
and `7072518` removed that again. The first query's p99 in ms, on nodes of 1 GiB with a large runaway budget, on six cores of a busy machine:

| | `huge-output` | `huge-parse` | `huge-plan` | `huge-string` |
| --- | --- | --- | --- | --- |
| Before, four runs | 41 to 59 | 26 to 32 | 16 to 19 | 14 to 16 |
| With the sleep, and steps while text grows | 29, 31 | 26, 22 | 20, 19 | 32, 32 |

Code that does not step cannot sleep. A processor beyond `--cpus` for the collector would change what that flag means, and was not tried.

## Many large values at once

The generated test runs one statement at a time. Statements that each fit, on many connections of up to 12 databases, showed further holes. Peak resident
MiB of nodes of 1 GiB, in single runs. The runs of each column shared clusters, so a figure can include what an earlier load left resident.

| Load | Before | Cause and change | After |
| --- | --- | --- | --- |
| 300 reads of one 15 MB row | Storage 1,264; a neighbor waited 18 s and got `40003` | The replies overflowed the send queue, which closed the connection of all databases. Reads now wait for their database's unsent replies. | 334; 164 ms |
| Updates of 15 MB rows | Storage 1,601, and 1,020 to 1,120 afterwards | glibc kept the freed blocks. Its thresholds are now fixed, and large commands in flight are bounded per node. | 960 |
| The same, with the change log of backups and a slow follower | Storage 2,175 | Flow control passes one command of any size per range. A nearly full heap now counts as congestion, which holds back such rows. | 1,000 and 1,194 |
| 240 query texts of 15 MB | Query 1,992 | The parser's copies were not charged, and input buffers doubled. | 797 |
| `upper(repeat(...))` of 60 MB | Query 1,419 | A function checked that its result would fit, reserved nothing, and then held it while it waited for a slot. A statement now keeps its largest reservation. | 795 |

The storage nodes needed four more bounds. These runs repeat each update two to eight times.

| Load | Before | Cause and change | After |
| --- | --- | --- | --- |
| 12 databases, rows of 15 MB | 1,354 | The suspect was a follower, but the heap profile showed a leader with five commands of 29 MB, each in about ten copies. All had passed the congestion check before any was proposed. An attempt now reserves its size, and a command counts until every live follower has it. | 835, 868 |
| 150 databases, rows of 900 kB | 1,113, 1,503 | A follower held 340 MB of unapplied entries. It now drops large appends beyond a limit, and a connection queues 32 MiB of them in place of 128. | 816 to 854 |
| 15 MB, and one node stopped for 300 ms of every 400 | 1,053, 1,266 | Each queued response made the leader read an entry from its log again. Responses now wait for a budget of reads per tick. | 802, 832 |
| 60 databases, rows of 3 MB | 1,032 | Over 400 MiB were outside the Go heap. The margin for that is now a fifth of the memory, not an eighth. | 884, 913; 1,055 once on a machine with six runnable threads per core |

Dropping those responses, instead of queuing them, failed in the simulation: the same ranges got the budget at every tick, and others never caught up.

**Wrong guess:** reserving only the arguments of calls. The last load then still reached 1,151 to 1,301.

Lexing preceded the first step, so 24 connections that sent 900 kB each took both processors. A neighbor's p50 fell from 254 to 22 ms once a large
text waits for a slot.

Beside 240 connections that sent 15 MB each, a neighbor's p99 was still 827 ms. The reads from a fast sender never block, so they kept both processors; 55% of the time went to discarding
the input of refused connections. Every 128 KiB now pass through a slot, which gave 23 ms. The senders then saw resets instead of their error, until each piece extended the second of lingering.

## Interrupting the C parser

A signal cannot unwind C code. The parser polls the interrupt's target at every token, allocation and encoded node, returns, and spins in Go code until
the signal arrives. Returning an error instead would have reached callers that share or cache it. If no panic comes within 50 ms, the caller holds a lock,
and the text is parsed again.

A literal of 15 MB took up to 180 ms to cancel, over 18 statement forms and up to nine delays. The watchdog asks for 2 ms in every 10, and a text of few tokens polled too rarely to see that. The signal's handler
now sets a flag for the thread, and jumps out at once if it has interrupted the scanner's own instructions. The same runs then took at most 40 ms, apart from one of 81 ms. Passing a placeholder
to the scanner was not built: it would cover plain strings only, and every location would need correcting.

## A queue in one transaction

Each `DELETE` of the first row fetched all rows that the transaction had deleted before, at 29 to 89 RU per row for 1,000 rows. A transaction now
remembers the spans that it has emptied, and pays 14 to 19 RU. A scan with `SKIP LOCKED` may have passed the rows of others, so it reads the span once
more without skipping.

## Starvation in the slot queue

An arriving tenant starts at the scheduler's virtual time, which advanced only when a more served tenant got a slot. Under a stream of new databases it stood
still, and statements that had had one slice waited for minutes. It now advances by a slice once it has stood still for as many grants as there are waiters.
Only a unit test covers that change.

## What remains

- Runaways that allocate fast delay their neighbors, because of the collector.
- Fixed prices for wake-ups and for storage work miss the factor of 1.5 on very fast and on congested machines.
- A command with a row of 15 MB holds up its nodes' logs. Beside 12 databases that update such rows, a neighbor's writes had a p99 of 0.6 to 1.1 s.
