# One replay, with new sequence values and clock readings

## Problem

A replay reads newer commits than the block's first execution did. If it stores an old ID with them, the order of IDs contradicts the order of the row
locks, and an app that takes the row with the highest ID as the latest gets a wrong answer. test/bugs/history/replay_commits_returned_id_out_of_order showed that.

[The first fix](bugs/replay-repeats-outdated-values.md) searched, in up to seven passes, for the sequences whose values the client had seen, pinned those, and
hashed the rows that the block read and inserted to guess whether an old value was harmless. It had four regressions, six expected failures and still that wrong
answer. No digest can decide this: a constant row with an old ID is wrong if the app relies on a lock for its order.

## Options

| Option | Result |
| --- | --- |
| Keep pinning, and require all earlier reads to be unchanged | Tried earlier. It fails the same blocks that increment a counter, and keeps the search and the digests. |
| Always allocate new values | Not built. Every block with `INSERT ... RETURNING id` would fail its replay, even in a database with one client. |
| Allocate new values unless the old ones are ordered like new ones | Chosen. |

## Decision

A replay makes one pass, reads the clock again, and fails with the `40P01` or `40001` that caused it if any output differs. A conflict or deadlock within the pass still starts it again.
It repeats a sequence value in two cases, neither of which depends on what the client has seen:

- The sequence has issued no other value since, so no commit has a later one.
- The replay has not read, locked or written anything yet. PostgreSQL would also have taken this value before any wait. An earlier write now counts, because an insert can wait for its key.

A third case, a sequence on which the block had called `setval`, was a wrong guess: such a sequence [can have an order to keep](bugs/replay-stores-outdated-order.md).

This deletes the search, and the hashing of every row that a block reads or inserts.

## Cost

A block that locks a row, then returns an ID from a busy sequence or a `clock_timestamp()`, can no longer be replayed.

- Eight cases in test/bugs/history (`replay_fails_*` and `replay_pins_*`) give `40P01`. Six did before. Their unchanged scripts give one `40P01` on PostgreSQL 17.10 too, at READ COMMITTED and at SERIALIZABLE,
  although PostgreSQL usually aborts the other block, which has waited longer.
- If a read lock closes the cycle, or a leader crashes and a row that the block has read changes, the error is one that PostgreSQL at READ COMMITTED does not give.
- Inherited from the design review, which measured a prototype: 0 of 74,190 operations of `workload contention` failed without pinning, and replays rescued none of 196,000 with it.
