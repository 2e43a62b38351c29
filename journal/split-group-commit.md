# Group commits and joins in a split database

Group commits have since been [deleted](bugs/commit-group-spreads-outage.md), because they spread an outage.

## Problem

An insert into a split database took 13 storage requests, none of them shared, and a join 7 (inherited). Its excess load was refused only after it had executed.
Since [large ranges](large-ranges.md), this concerns databases above 128 GiB and clusters with an explicit `--max-range-bytes`.

## Options

| Option | Result |
| --- | --- |
| Carry the steps of several commits in one request | Not built. Each commit would keep its own registration, chunks, decision and resolutions. |
| **Merge transactions that commute into one two-phase commit** | Built. It shares every step, and needs no new message or record. It covers only transactions without reads or locks. |

Two members commute unless one writes a key that the other writes or requires. A group makes one attempt, and waits for a lock for 1 ms. After any definite failure,
each member commits by itself, and so gets its own error. An unknown outcome is every member's.

## Measurements

The setup is that of [large ranges](large-ranges.md): 40 MiB in four ranges, 64 clients, or 16 for blocks. Each cell is the CPU time per operation in µs, of three alternating runs.
The rows for inserts are separate series, and main changed between them.

| Change | Operation | Before | After | In one range |
| --- | --- | --- | --- | --- |
| Group commits, three groups at a time | Insert | 803, 867, 867 | 508, 528, 550 | 202, 215, 220 |
| A group waits for as many members as are running | Insert | Not repeated | 503, 400, 460 | 222, 198, 207 |
| A prepared chunk reads only its first new index entry | Insert | 383, 397, 383 | 347, 398, 319 | |
| Index joins and prefetches within a range | Join of three tables | 94, 96, 95 | 63, 63, 70 | 64, 76, 65 |
| All of these | Block | 1,523, 1,317, 1,413 | 1,605, 1,297, 1,253 | 676, 823, 696 |

Inserts ended at 5,245 to 7,542 per second, which is about 0.55 of one range. Blocks gain nothing, and stay between 0.35 and 0.75. The joined tables were small, and so probably shared a range.
A join whose tables are in different ranges still takes a round trip for each.

With three groups at a time, the most frequent group had one member. A lower rate of blocks in the first series did not repeat.

A statement that writes is now refused at its first read or write while the database's commits are over their limit. The gain of that was not measured.
