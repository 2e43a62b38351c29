# Commit protocol: presumed abort, write buffer on the query node

## Problem

A commit that spans ranges, or is too large for one log entry, needs two phases; any blocked reader must be able to finish
it; splits and merges happen underneath; and a 1 GB COPY must run in bounded memory, with savepoints and reads of its own
writes.

## Where the commit locks live

| Option | Finding (reasoning) |
| --- | --- |
| One staged record per chunk, and a lock table in memory | A new leader must rebuild the table, a split must cut chunks apart or wait for all prepared commits, and the table grows with the transaction. |
| An intent inside each key's record | Nothing to rebuild, splits and merges need no code, and readers find it with the read they do anyway. Every key is written twice. |

The second option was built first, and measurements later reversed the choice: see [bulk-writes.md](bulk-writes.md).

## The transaction record

A durable "pending" record costs one more replication round per commit. Instead, home registers the commit in memory, under
an ID that it generates, and only that leadership can decide it. An ID with neither a registration nor a decision record is
aborted. A leader change aborts the commits in flight, and the coordinator repeats them under a new ID from its buffer, so
the client sees nothing. Large commits also write a task record at the start, because otherwise the intents of a dead
coordinator would stay until someone reads them.

The ID must come from home. With a client-chosen ID, a delayed copy of the first request could register a commit again after
a reader had removed some of its intents.

## Large transactions

The starting design stages chunks in storage while the transaction runs. Then reads of own writes and savepoint rollbacks
are distributed operations, and the commit locks are held for as long as the client takes to send its data. Instead the
write buffer moves to temporary files (at first a Pebble instance) on the query node beyond 16 MiB, and staging starts at COMMIT. The price
is one more local write of the data, and disk space on query nodes.

## Locks

Statement locks live per database and node, not per leadership, so a split does not drop them. They have a lease instead of
a tie to a connection, and a waiter takes over an expired lock, so storage runs no timer for them.

`SELECT stock; UPDATE stock` in two concurrent transactions cannot both commit serializably, and applications do not retry.
Locking every point read of an explicit transaction would serialize read-only transactions on a popular row. Locking only
rows that were recently contended misses the first collision on each row, which is most collisions when keys are spread.
So the query node learns per index whether point reads are followed by a write of that row, starts from "yes", and takes a
*soft* lock: nobody waits more than 200 ms for or by one, and it gives way in a deadlock.

## Bugs that the first randomized test found

The test runs transfers with lost replies and delayed requests while ranges split and merge.

1. A commit that waited for a statement lock was given the lock. If it then failed, its coordinator did not know that it
   held one, and everyone else waited for the 3 s lease. Such a commit now releases its locks when it ends.
2. A lost update. Requests with many keys share one Pebble iterator, and opened it before they checked for commands in
   flight. A command that was applied between the two was in neither. I had reasoned correctly about the order for single
   gets and then broke it with the optimization. Now an attempt examines the proposals for all keys first, and the iterator
   opens at the first read.
3. `Expire` computed `now - min(now, retention)` from two readings of the clock. In a cluster's first ten minutes the
   difference could be -1, which set the history floor to the highest epoch. It showed only because one run of the test
   happened to last the 10 s until the first maintenance.

## Bulk commits

`go test ./internal/kvclient -bench Load -cpu 4` (500,000 rows of 100 bytes, one engine, no replication), one run each on a
busy machine: 2.70 s at first, and 1.24 s after these changes together, which were not timed separately: four chunks in
flight instead of one; one pass over the spill store instead of two; no lookup for a key above its index's highest buffered
key; no compression in the spill store; binary search in large commands in flight instead of a map entry per key.

## Bugs that the independent check found

- A login that met an intent in the catalog panicked: the failure replaced the reply's details, which held the header that
  the client needed to resolve the intent. No earlier test combined DDL, a split database and new connections.
- An upsert reported `23505` on a second unique index although its own read of the arbiter had been outdated. I had let
  explicit transactions report a violation even when their reads no longer held, because applications handle `23505` and not
  `40001`. That answer fits no serial order. It is now a conflict, and the session's replay turns most of those into the
  right result.
- Writers stalled for the 3 s lease after leader changes: a release was tried three times without a pause, and all three fell
  into the same election. Releases now retry like any request, and a node drops its locks when another node has led meanwhile.

## A lost update that the simulation found

Seed 2412. A transaction had its snapshot from a new leader, and its next locking read reached the old leader, just resumed.
Locking reads of implicit transactions skip the confirmation, "because the commit validates them". But validation only asks
whether a key changed *after the snapshot*, and the stale value predated it. Home now refuses any request whose snapshot is
above its applied version.

## Span locks deadlocked across nodes

On separate machines, all writers of a split database stalled for 2 to 7 s about every 10 s. A statement that kept conflicting
locked the database's tables at home and then waited for a row lock on another node, whose holder waited at home to commit.
No node saw the cycle. Now the holder of a span lock takes no row locks in other ranges, and a span lock that is still
draining holds a writer back for only 200 ms.
