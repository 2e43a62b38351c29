# One scheduler: a model and a plan

This design is not built yet. Its figures come from a model.

## Problem

A node has three queues with three accounts of service: the [overload gate](overload-gate.md), the [slots](cpu-scheduling.md) and the [admission of connections](connection-admission.md). Each advances when a yield returns, so a garbage
collection slows all three. The [event loop](event-loop.md) is a fourth, in order of arrival, and a statement that waits at the gate or for a slot leaves it. The weight of autoscaled work exists only in the gate, and the node's own work has no share at all.

## The model

`go test ./test/schedulermodel -options -v` runs a query node of four processors in virtual time, in about a minute on six cores. A processor polls once per batch of 0.5 ms, work runs in slices of 200 µs, and requests leave in rounds of 2 ms for storage at 3 ms.
A read costs 80 µs, a key exchange 500, the rest of a login 200, and a first query 700. Pools grow as those of node-postgres do. The model has no garbage collection, lock, shedding, timeout of a client or cost of the queue itself.

Every scenario has these neighbors, one endless statement (*long*), and endless work of the node (*background*):

| Neighbor | Load | Quiet p99, ms |
| --- | --- | --- |
| Pooled | 200 apps, 2,000 reads/s | 7 |
| First | 40 first queries/s | 9 |
| Report | 20 apps, one statement of 5 ms per second each | 10 |
| Busy | One app, reads at 80% of its base rate | 5 |

Cells have the p99 in ms of **pooled, first, report and busy** in the first 6 s of the event, each the worst of three seeds. ∞ is 2 s or more. A *loop* is an app that repeats 750 µs on ten connections, and a *scan* one long statement.

| Policy | 50 loops | 400 loops | 100 scans | A viral app above the capacity | 400 loops, from 2 s after a stall |
| --- | --- | --- | --- | --- | --- |
| Order of arrival, as the loop has | 92, 168, 597, 1,071 | 866, 1,519, ∞, ∞ | 31, 51, 173, 17 | 155, 247, 450, 193 | 444, 1,280, ∞, ∞ |
| Least service first, one class | 7, 10, 50, 5 | 8, 64, ∞, ∞ | 8, 10, 147, 5 | 7, 10, 11, 5 | 5, 10, ∞, ∞ |
| Two classes in strict order | 7, 10, 50, 5 | 8, 64, ∞, ∞ | 8, 10, 147, 12 | 7, 10, 11, 5 | 5, 10, ∞, ∞ |
| The same, with 5% for elastic work | 7, 10, 50, 5 | 8, 64, ∞, ∞ | 8, 10, 147, 16 | 7, 10, 11, 5 | 5, 10, ∞, ∞ |
| One queue, where elastic work counts 16 times | 7, 10, 50, 5 | 8, 64, ∞, ∞ | 8, 10, 147, 5 | 7, 10, 11, 5 | 5, 10, ∞, ∞ |
| And work counts once more for each waiting task of its database | 7, 10, 12, 5 | 7, 10, 47, 5 | 8, 10, 147, **∞** | 7, 10, 13, 5 | 5, 10, 10, **∞** |
| **The same, for each waiting long task** | **7, 10, 12, 5** | **7, 39, 215, 113** | **8, 10, 147, 5** | **7, 10, 11, 5** | **5, 10, 10, 5** |

The last row is the choice. Each of its other parts was removed by itself:

| Without | Scenario | With | Without |
| --- | --- | --- | --- |
| One account for all key exchanges; each is charged to its database | 3,000 new tenants/s, above the capacity: pooled p99; long's share of a processor | 15 ms; 14% | ∞; 0.1% |
| Reserved shares for the node's accounts | 400 loops: first p99; background | 39 ms; 43% | ∞; 3% |
| | 20,000 small apps above the capacity: background | 40% | 0.1% |
| Separate lanes in an account | A runaway on 1,000 connections: p99 of its own reads | 130 ms | ∞ |
| The overdue rule | 2,000 small apps near the capacity: long | 25% | 16% |
| A class by the last second; the whole burst counts as regular | 50 loops: long, which is a runaway too | 7.5% | 35% |
| Batches of 0.5 ms; 2 ms | 50 loops: first p99 | 10 ms | 14 ms |

### Wrong guesses

- **That two classes protect the neighbors.** The base rate is 2.5% of a processor, so 160 apps fill four while all are within it. With fewer, least-service-first already protects. The three rows with classes are no better than the row without.
  The class only decides who gets the rest, so it needs no second queue, no timer for the return to the first, and no floor against starvation.
- **That a backlog marks a heavy tenant.** A busy app that falls behind once gets a smaller share, and never catches up. Only tasks that have outlasted a slice may count.
- **That a login belongs in its database's account.** A stream of new tenants then always has the least service. It would also let a client without a password spend another database's account.

### What no order fixes

- When many long statements start at once, a report is indistinguishable from them until each has had as much: 147 ms beside 100 scans, and 215 ms beside 400 loops.
- Near the capacity, long work takes longer: 90 ms for a report beside 2,000 small apps, against 41 in order of arrival.
- If small apps that each use less than the neighbors exceed the capacity, everybody waits. Shedding has to stay.
- After a stall of 1.3 s at 20,000 statements/s, 9,000 logins are due. Two seconds later the pooled p99 was 841 ms, and 5 or 6 ms in the two policies that reserve nothing for the background. So a reserve should apply only while the backup is behind.

## Decision

1. **One account per database and node:** its service, a bucket of one second of its base rate, and three lanes: short tasks, long tasks and logins that have proven their password. The lanes take turns, four to one to one.
2. **The least service goes first,** with the lag of 25 ms and the overdue rule of [the slots](slot-starvation.md). A heap and a list by age replace their linear scan.
3. **Service is CPU time times a weight:** 16 while the bucket is empty, and otherwise one plus the number of waiting long tasks, up to 16. DDL and index builds always have 16.
4. **The node has two accounts,** for key exchanges with unproven logins, and for its own work. Each goes first up to a reserved rate, a quarter and a tenth of the processors, and beyond that is like a database. `ingress` keeps only the order within the first.
5. **Shedding keeps its rule:** a new transaction that has waited too long, of a database whose queue has lasted 2 s.

## Plan

Each step replaces a mechanism and can be measured by itself. Only the optional field of step 1 changes a message.

| | Step | Deletes |
| --- | --- | --- |
| 1 | Move the model's `runQueue` to `admission`, as a state machine without locks, clock or I/O, and run the model on it. `Share` becomes the account. A storage node has the budget. Home's reply has no base rate, so a query node takes the empty bucket from `LevelAutoscaled`, which is set only after the burst; one more reply field, at a new cluster version, would give it the rate. | The model's copy |
| 2 | `eventloop.Task` gets an account, and `loop.ready` becomes the queue. `assignBatch` already holds the mutex and sizes a batch by time; it charges the previous batch from the clock readings that `worker.run` takes anyway. Dispatchers stay ahead. While less than one batch waits, tasks skip the queue and only add to their service, so an unloaded node pays one addition. | `IsLoopOverloaded` |
| 3 | Tasks that a round releases keep their place in `startRoundIfDue`: they have been charged, and only write a request. Their replies enter the short lane at its front. A task that starts a transaction carries its arrival time, and the queue sheds it by a flag that `checkBudget` reads. | The gate, its probe, `WaitForTurn`, `WaitForLaterTurn`, `waitBeforeParsing` and `waitBeforeBinding` on query nodes |
| 4 | Long work stays on its own goroutine, because it locks its thread for the watchdog and may block. It queues a *grant* in the long lane. A worker that takes one wakes that goroutine and stops, and the end of the slice starts a worker again, so workers and grants together never exceed the processors. One processor is kept from grants only while some holder has overrun its slice. | The slots' queue, both credits, the full slot queue |
| 5 | A key exchange is a grant of the node's account, which is charged its measured time. The loop must then be on at any load, or a quiet node needs the path of step 6. | `stepQueue.dispatch`, its yield counts, `HasBacklog`, `PaceListener` |
| 6 | A storage node has no loop. It runs short requests inline while its probe finds the processors free, and otherwise queues them as grants in the same structure, with today's dispatcher. Exports, scrubbing and reclamation use the node's account. | The gate's own accounts, `inlineCredit` |
| 7 | The processor count follows the queue's backlog. | The saturation and slot flags |

The risks are in step 4. A hand-over between a worker and a goroutine costs a wake-up per slice, so a holder should keep its grant without one while no other task waits, and must poll in between. Work that holds a latch or a row lock needs the short lane, or its waiters inherit its weight.

## A cap in place of autoscaling by text

Today only statements of up to 50 RU autoscale, and a [history of texts](autoscaling-budgets.md) refuses the others at their start. A page of 1,000 rows costs 270 RU (inherited). The replacement should follow the scheduler, for the reason at the end.

- **The cap is 1,000 RU.** At 500 pages/s, a cap near the page's cost fails: if 1% of the executions exceed it at 600 RU, they alone take three times the base rate. The cap also covers today's allowances for outliers and for compilation.
- **Home does not change.** It treats a request as expensive by its `StatementCost` and `ExpensiveCost`. A query node leaves both at zero below the cap while the level is `LevelElastic`, so releases can be mixed.
- **In a debt, a statement that passes 50 RU takes a permit,** one of 16 per database and query node, and returns it if it ends below the cap. Two are restored per second. Without a permit, or at the cap, it asks home as new expensive work, also in a block, and gets `53400` at once with its text in the detail.
  A routine that has committed waits instead. The cost of an aborted execution counts toward no bucket.

Without a history, an execution is refused only after 50 RU, or after its first page from storage. That leaves a choice, here for a runaway on *n* connections that retries after 10 ms (calculated):

| Option | Aborted work at 4 connections; at 1,000 | The app's own cheap statements |
| --- | --- | --- |
| Today's history | About none | Served |
| Prompt errors | 12,000 RU/s; every spare processor | Served. The model gives its reads a p99 of 130 ms, and the neighbors no delay. |
| Errors beyond 40 a second wait up to 1 s | 2,000; 50,000 RU/s | Its pool fills with waiting errors. |
| Errors wait as long as that rate needs | 2,000 RU/s | The same, for 25 s |

Prompt errors are the only option that keeps the pool usable, and they are harmless only with the weight and the lanes above. Before those, raising the cap would also let a runaway's scans of a few hundred RU take five processors.
