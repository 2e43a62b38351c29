# A cache of scanned spans at the leader

## Problem

PostgreSQL counts 1,000,000 rows in about 45 ms. Pebble's iterator alone takes about 100 ns per row from its block cache
(inherited figure), and following an index entry took 5 to 9 µs. No pushdown can reach twice PostgreSQL's time on top of that.

## Options

| Option | Outcome |
| --- | --- |
| Larger blocks, or no compression | Not built. The merging iterator's cost per key stays, and point reads pay for it. |
| Cache scan results, valid until the index is written | Not built. A live table would never hit. |
| Cache packed copies of consecutive records, and invalidate by key | Chosen. |

A segment holds the latest values of a span: up to 32 KiB or 512 records, without pointers. Every applied write already passes the
row cache, and now also removes the segment that holds its key. A fill registers before it opens its iterator, and is discarded if
a key in its span changed meanwhile. A record above the reader's snapshot, and deletions since it, take the ordinary history path.

A long forward scan fills on every miss. Other reads earn one fill per 100 µs of misses, which bounds the waste. A full cache
evicts only segments that were unused for 10 s, so a table that exceeds it keeps a part there and creates no garbage. The cost is
that a busy tenant can hold the whole cache; the others then read at the engine's speed.

A queue's index starts with deleted keys, which the engine steps over until a compaction drops them. Each dequeue discarded the
segment that covered them, so a cycle of one insert and one dequeue cost 105 to 749 request units after 20,000 to 140,000 jobs. A
write now keeps the empty part before the first record of such a segment, and joins it to the previous one: 14 units at every count.

## Measurements

Conditions as in [scan-pushdown.md](scan-pushdown.md); milliseconds.

| Case | Time |
| --- | --- |
| `count` of 1,000,000 rows, from the cache | 32–43 |
| The same, first run after a restart | 479–1,430 |
| The same before this work, first run after loading | 1,160 |
| 11,500 rows through an index: before / plain binary searches / interpolation | 84 / 52–65 / 22 |

In the profile of a first run, 35% was Pebble reading blocks, half of that allocating them, and 16% was the first touch of the
segments' memory. That run remains 8 to 20 times slower than a warm PostgreSQL.

## Wrong guesses

- The segments first belonged to the database's in-memory state, which is evicted after 10 s without a request. A later `count`
  took 531 ms. They now outlast it, and the next state adopts them.
- A lookup was assumed to cost 400 ns. Two binary searches through pointers took about 4 µs in cache misses. Both now compare
  integers that sit in the searched array, and the inner one starts at an interpolated position.
- A fill first counted toward the reply that paid for it, which made a short query's number of round trips depend on the cache.

## Cold scans

The ratio of `cold-aggregate` was higher on the 32-core machine than that of `540daa6` on VMs, so both commits ran on the same four reserved cores of a busy machine, one after
the other. `540daa6` took 832, 562 and 618 ms, and the current code 661, 881 and 690 ms.
