# Light tenants behind a backlog of the slots

## Problem

Beside 50 apps that repeat a query of 30 RU, a neighbor's report of 5 ms timed out after 5 s. The scheduler serves the tenant with the least service, and an arriving tenant
starts at `virtualTime`. To keep a stream of arrivals from starving long work, `virtualTime` advanced by a whole slice after each round without progress. The 50 apps use
less than a slice per grant and always have a waiter, so they fell behind `virtualTime` without bound, and every arrival started behind all of them.

## Options

`TestLightTenantPrecedesBacklog` is this case in virtual time: one slot, 50 tenants with ten connections each, and work of 5 ms. That took 250 ms at its first arrival.

| Option | Result |
| --- | --- |
| Advance `virtualTime` only while a waiter is ahead of it, and let an arrival lag by 10 ms | Reports' p99 of 7 to 16 ms, but a stream of new tenants starves long work (inherited). |
| Advance it as in fluid fair queuing, by the slot time over the number of tenants | Not built. Work that goes first also advances it, so it outruns the backlog again. |
| A class for tenants within the base rate | Not built. That rate is 2.5% of a processor, so 50 tenants that share one slot are all within it. |
| A quarter of the slot time for the tenant that has waited longest | One tenant with long slices among nine with short ones got 16% of the slot in place of 10%. It is always the one that has waited longest. |
| **An overdue tenant goes first** | Kept. That tenant gets 10%, and the report takes 5 ms. |

On a host that took up to half of the processors' time, a real node's reports had a p99 of 5 s with 7 of 297 failed. With the first fix it was 2.4 s, and with all of them 0.3 and 1.5 s, without a failure.
One more run, with the least CPU time, had 7 timeouts in logins. These are single runs, and the worst seconds are those in which the 50 apps open their 500 connections.

## Decision

- `virtualTime` follows the least-served waiter, so it cannot outrun a backlog. While a slot is free it follows the clock, so that service from a quiet period does not count later.
- An arriving tenant may lag by 25 ms, which is one second of the default base rate. It regains that lead at the rate of an equal share, however many tenants there are.
- A tenant that has waited twice as long as it would with an equal share goes first. That guarantees it half an equal share, and never gives it more than a whole one.
- That turn lasts a whole slice, in however many grants. At first it was one grant, and a task that gives up its slot after 20 µs for each read from the disk got a twentieth of an equal share.
  In virtual time, 3,000 such grants among 160 short-lived tenants took 191 s of one slot, against 9.6 s at an equal share, and now take 19 s. Statements of a fleet's setup had timed out after two minutes among 160 loaders; that this was their cause is not shown.

When many tenants become busy at once, each has the same lead, so a light tenant got only an equal share until they had used as much as it needs. As in [the model](one-scheduler.md), a tenant now uses up its lead once more for each further waiter.
That shortens the 5 ms of work from 245 to 30 ms at the start of the 50 tenants, and changes no lasting share. It does not help beside tenants with one connection each, and showed no gain in a real run whose apps were still opening their pools.
