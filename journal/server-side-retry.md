# Server-side retry

**Problem.** Generated apps are written for READ COMMITTED and do not retry `40001`. Every transaction here is
serializable, and every query node plans with a cached catalog that may be outdated. Both failures must stay invisible.

## The retry unit

| Option | Finding |
| --- | --- |
| Retry one statement | Misses pipelined batches and Neon batches, whose conflict is usually in an earlier statement. Not built. |
| Rewind the protocol's input buffer | `Parse` and `Close` are not idempotent, and HTTP would need its own mechanism. Not built. |
| Keep the executed portals and the offsets of their output; execute again and splice the new output between the other messages | Chosen. One mechanism serves autocommit, pipelines, multi-statement queries and HTTP. |

A unit lasts until output is flushed, and storage sees it as one statement. The row description is part of the step, so
an unnamed statement with `Describe` needs no request of its own to verify the catalog: a point SELECT and an INSERT take 1
request to storage, and an UPDATE 2, or 1 as a [patch](single-row-update.md) (`TestAutocommitStatementsTakeMinimalRoundTrips`).

Checking each write of a pipeline before the next cost one request per INSERT. The writes of an implicit batch now share
the commit's check, and only a batch that fails runs again with a check per statement, to attribute the error. A batch of 100
INSERTs takes 1 request (`TestBatchOfInsertsSharesRoundTrips`).

## Replay of a transaction block

Statement locks live in a leader's memory, so a leader move failed the open transactions of exactly the busiest tenants. A
block now keeps its statements and a 64-bit keyed digest of each one's output. When earlier reads no longer hold, it runs
again in a new storage transaction, and continues if all digests match. That transaction is a real serializable execution
with the results that the client saw. `INSERT ... RETURNING id` is the usual ORM statement, so sequence values and random
UUIDs are recorded and repeated. Deadlocks are not replayed: PostgreSQL reports them too.

`TestContention` gave 0 failures of 1,600 for counters, three checkouts and upserts before the replay existed, so it shows
no gain there; row locks and soft locks already cover those. Find-or-create failed 321 of 1,600. A replay cannot help, because
the first SELECT really changes; it reached 0 after a change to the prediction of soft locks. The replay's gain under leader
moves was not measured by itself.

## Wrong guesses

- Escalating to a lock on all tables after any 8 retries. Concurrent migrations retry on schema changes while they queue for
  the catalog lock, so the two locks were taken in opposite orders, and about 20% of their commits got `40P01`. Only conflicts
  count now.
- Locking all tables, and keeping the row locks. In a database over several ranges this deadlocked with open transactions
  across nodes, and stopped every writer for 2 to 7 s. A unit now releases its row locks, locks only its own tables, and gives
  way when a wait times out.
- Comparing every table that a foreign key can reach, to decide whether a transaction survives a schema change. An ALTER of
  any child failed each transaction that had touched the parent. Plans already list the tables that they check or cascade to.
- Clearing the "committing" flag on restart. If the restart then failed, a failed COMMIT left the block open, in 3 of about
  1,500 failed commits under node restarts.
- Reporting a changed result type after `BindComplete`. postgres.js prepares again only if the error replaces it.
- `lastval()` saw the value of the abandoned attempt. Sequence state is now saved before its first change and restored.
