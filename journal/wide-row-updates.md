# Small updates of wide rows

## Problem

An update of a counter and a timestamp in a row of 8 KB wrote the whole row to the change log. Its 64 bytes of undo overflowed every few updates, which copied the row to history too.
Both stay for over 10 minutes, so the limit on written bytes counted the whole row. A database of 1.5 MiB with a budget of 32 MiB got `53400` after 78,555 updates (inherited).

## Design

- A row's undo may take an eighth of its size, up to 1 KiB.
- While the undo fits, a one-phase commit logs a value of at least 512 bytes as a *delta*, in the undo's encoding. The limit on written bytes and the backup's backlog count what is logged.
- When the undo overflows, the previous record goes to history, and the new value is logged and counted whole. So no history is free of charge, and a restore applies at most one undo's worth of deltas per key.
- The encoding got a shift. It could only keep bytes at their offset or in a common suffix, so a longer `status` before the body and a new timestamp after it made the whole row differ.

A restore repeats the changes in which two extents overlap, and applies changes to a long image that already has some of them. Whole values tolerate that, and plain deltas do not. Each delta therefore ends with
a 64-bit hash of its result. A restore skips a delta that gives another result, and fails unless the key ends with the last delta's hash.

| Option that was not built | Reason |
| --- | --- |
| Log the changed columns | That is idempotent, but storage would have to know which values are rows, and an edit inside one large document would still be whole. |
| Expand deltas when the backup reads them | The store would still get 8 KB per update, and a split may have moved the row. |
| A Pebble merge operand in place of the row | It would shrink the Raft log and the memtable too. But the repair of a corrupt block and the replay of the log rely on writes that need no earlier value, and reads would fold operands. |

## Limits

The Raft log and the memtable still get the whole row, so its request units are unchanged. A two-phase commit logs whole values. Above 64 KiB the undo shrinks again, to 64 bytes at 1 MiB, because each step of a read at an old version copies the row.
