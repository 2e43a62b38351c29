# One concurrency limit, and proportional update locks

The comparison of committed blocks has since [returned for new classes](bugs/new-classes-start-under-a-high-limit.md). The measurements below precede that.

## Problem

The lock table had two learning rules, and both were all or nothing. A class of blocks ran one at a time after any pair of its blocks could have deadlocked, for up to 8,192 blocks.
And one write made the next 4,096 executions of its read exclude each other. A review found 57 blocks/s where each block read a settings row that one in 2,000 saved (inherited).
The `orm-` patterns of `workload contention` now reproduce that.

## Design

**The limit.** The share of blocks in a deadlock that no replay hides is proportional to their concurrency. So one number per database grows while blocks queue, and halves at such a deadlock.
With one halving per 1,400 blocks, at most about 0.07% fail. The comparison of committed blocks, the footprints of classes and their counters are deleted. Beyond the review's prototype:

- The first failure sets the limit from the number of pairs that have overlapped, in place of halving it several times.
- The limit grows only near the concurrency in use, so an app that has always been serial still starts at 1.
- A handover carries it. A crash does not.

**Update locks.** A write adds 4,096 to its read's count, and an execution subtracts 1, or 128 if it meets another execution on the same rows. A quiet app so keeps the lock that saves it from a double click,
and a busy row loses it unless one read in 32 precedes a write. The count can be negative. The prototype's could not, so each save still serialized 32 blocks, at 0.72 times PostgreSQL's rate (inherited).

**Victims.** A block that has returned rows from a statement with a sequence value, after a lock, counts as one whose replay shows a difference. Only a unit test covers that.

## Measurements

`workload contention --clients 64 --duration 10s`, with three storage nodes, one query node and the clients on three cores of a busy machine. PostgreSQL 17 had two standbys under quorum commit,
and ran at `SERIALIZABLE` with `--retry`, once, earlier, while compilers shared its cores. Its figures are therefore only a rough guide. Blocks per second; cells with three values alternated.

| Pattern | PostgreSQL (retried) | Before | After | Failed after |
| --- | --- | --- | --- | --- |
| `orm-settings-skewed` | 1,713 (6%) | 231, 232, 234 | 2,189, 2,058, 2,028 | None |
| `orm-transfer-skewed` | 1,068 (16%) | 1,141, 1,188, 1,141 | 1,423, 1,418, 1,223 | 0.01–0.05% |
| `orm-order-skewed` | 571 (22%) | 823, 935 | 999, 952; two earlier runs 709 and 679 | None |
| `orm-read-write-uniform` | 106 (87%) | 27 | 35 | 2 of 756 in 20 s |
| `orm-read-write-skewed` | 43 (87%) | 27 | 30 | 1 of 666 in 20 s |

Over 60 s, with [row templates](row-templates.md), the first two ran 1,989 and 1,349 blocks/s. Their slowest 10 s had 1,794 and 1,125, and none and 0.03% failed. The two rules were not measured separately.

## Costs, misses and failures

- `checkout` failed 4 of 2,989 blocks in 10 s and 6 of 1,420 in 2 s, where none failed before: the old rule learned from pairs that had not overlapped, and this one needs a failure. No other of the earlier patterns failed a block.
- `orm-read-write` misses the target of twice PostgreSQL's rate. Its pairs deadlock so often that 0.1% of failures allow only one or two blocks at a time, and PostgreSQL retries 87%.
- The first version failed 5% of `orm-read-write-uniform`. A block that waited for a lock for 200 ms lost its slot, which raised the limit and hid its later failure. Such a block now adds no credit, and its failure counts.
- A database that gets all of its clients at once needs about 26 block durations to reach their concurrency. That was a p99 of 0.7 to 1 s in runs of 6 s at a 3 ms round trip.

## One deadlock must not serialize a database

An independent tester (a model) ran 16 clients on disjoint rows, with 50 ms inside each block, and caused single deadlocks beside them. The limit fell to 1 or 2, and needed thousands of blocks to recover.
Blocks per second in the three 5 s intervals after the deadlocks, from one run each on a busy machine, with the rate before them in parentheses:

| Deadlocks | 808e25a9 | First version | Now |
| --- | --- | --- | --- |
| Three, on another table | 102, 89, 105 (104) | 16, 15, 17 (104) | 274, 267, 277 (264, under less load) |
| One, of the same class | 22, 230, 288 (190) | 41, 41, 41 (216) | 204, 287, 287 (216) |

- A class with 32 commits that has been in no failed deadlock is exempt from a lowered limit. A new class is not, so an app whose first statements all differ stays protected.
- The first failure may be the only one, so the limit then grows by the factor e over 64 blocks. Only a second failure slows that to 2,048.

The second rule costs an app that does keep deadlocking a few more failures, once per lock table. Failed blocks in the first 10 s with 64 clients, under `testbed` at 0.4 ms:

| Version | `checkout` | `orm-read-write-uniform` |
| --- | --- | --- |
| First version | 5, 9, 5 | 5, 7, 5 |
| The second failure only halves the limit (rejected) | 27, 23 | 14, 11 |
| The second failure sets it by the observed frequency | 11, 3, 7 | 7, 16, 12 |

Two failures of a class in a database with few overlapping blocks still leave that class at a limit of 1 for 2,048 queued blocks.
