# Ordering a block before a later writer: modeled, and not built

## Problem

PostgreSQL commits two ordinary blocks even at `SERIALIZABLE`, and baltradb does not (test/bugs/sql/idle-block-retry and write-outside-block).
In both, a block reads a product, another transaction changes it, and the block inserts a sale. That is one read-write dependency, so the block could be
ordered before the writer, although it commits later.

## Model

`test/model/reordering_test.go` runs that block and writer beside two readers, in every interleaving. A reader reads one or two keys at one snapshot, from home or from
a query node's read cache, whose freshness check names no key. The writer also reads either the product or the sale. A search over all orders then decides whether a history is
serializable, and whether it is strictly so, which means that it also respects acknowledged commits. It is a small model: it can refute a rule, but does not prove one.

Of 11,664 histories with the cache, and in parentheses of 2,916 without it:

| The block commits unless, after the writer | Version of its write | Committed | Not serializable | Not strictly serializable |
| --- | --- | --- | --- | --- |
| (It never commits, as today.) | | 0 | 0 | 0 |
| (It always commits.) | New | 11,664 (2,916) | 7,496 (1,874) | 8,344 (2,086) |
| A. Home has served a read of the sale | New | 4,804 (994) | 918 (86) | 1,484 (164) |
| B. The same | Below the writer's | 4,804 (994) | 554 (0) | 828 (0) |
| C. The same, or any cache has checked its freshness | Below the writer's | 3,424 (994) | 0 | 0 |
| D. Any reader has taken a snapshot | New | 5,904 (1,476) | 2,952 (738) | 2,952 (738) |
| E. A or D | New | 2,952 (738) | 0 | 0 |

A was the expected rule, and it is wrong. A reader sees the new product, the block commits, and the reader then finds no sale at its snapshot. PostgreSQL fails that reader.
Here a reader holds no lock, is never validated, and may have sent its first result.

## Decision

Neither safe rule is built.

- C stores a commit below versions that already exist. The change log, the backup, snapshots and the read cache all rely on a version's content being final.
  It also needs a record of every read at home, which the reads of other ranges do not pass, and it degrades to E in a database that uses the cache.
- E fails the block after any read of the database, of any table. It would pass both test cases, whose database is otherwise silent, and help almost no app that has a view counter.
- Under either rule, letting the writer pass a block that has written replaces that writer's `55P03` by a possible `40001` at the block's `COMMIT`, which locks exist to prevent.

The README therefore says that such a block needs a retry loop. An app avoids the failure by reading only the columns that it needs, since a change of another column does not conflict.
