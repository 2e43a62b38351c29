# The query node's cost per statement

**Problem.** A point SELECT should cost the cluster about 21 µs, and parsing one costs 34 µs (both inherited).

All figures are from `pgbench -S` against one query node and three storage nodes on four cores of a busy shared machine.
Runs of the same build differed by up to 60%.

## Literals

psycopg2 and pgbench's simple mode inline their values, so a cache by text never hits. Replacing every literal by a
parameter changes `ORDER BY 1`, `date '...'`, type modifiers and the matching of grouping and index expressions. So the
lexer only computes a shape; once per shape, the real syntax tree says which literals are safe. Any error, partial index or
interval parameter falls back to the client's own text.

| 128 clients, simple protocol | Queries/s | Query node CPU per query, µs |
| --- | --- | --- |
| Not lifted (`aid = N + 0`) | 18,865, 20,231, 18,272 | 143, 135, 150 |
| Lifted | 42,825, 50,728, 48,543 | 38, 33, 35 |
| For comparison, unnamed statements | 67,312, 41,057, 46,760 | 30, 49, 42 |
| For comparison, prepared statements | 47,588, 45,136, 40,784 | 46, 47, 46 |

A check that each assigned literal fits its column was written and removed: the planner does not raise that error for a
constant either unless a row matches.

## Caches

Plans are keyed by catalog hash, search path, text and parameter types, and compared in full on a hit, so tenants with one
schema share them. Frequency-based admission alone does not stop a tenant that repeats a large working set, so each tenant
can hold a sixteenth of a cache and then evicts its own insertions. A prepared statement holds only its text; holding the plan
would pin evicted plans outside any bound.

## Where the time goes

Profile of the query node with 32 clients, the three modes merged:

| Part | Share |
| --- | --- |
| The write to the client, which on loopback includes delivery and the client's wake-up | 36% |
| Writes to storage | 10% |
| Socket reads | 8% |
| Go's scheduler and futexes | 12% |
| Session, executor and transaction client, with the sends that they make themselves | 27% |

System calls dominate, and the three modes cannot be told apart from the noise. The session and protocol made 4 or 5
allocations per query; reusing the unnamed portal and its parameters removes 2, a gain too small to measure here.

A round trip takes one write and two reads, because Go tries a read before it waits, and the first finds nothing. Waiting
first would need the whole connection loop inside one `RawConn.Read` callback, since each call resets the readiness flag,
and would miss an end of file that arrives with data. All reads together are 8%, so it was not built.

## The profile is flat

At saturation with 16 tenants and reads by key, the query node takes three quarters of the cluster's CPU time. Of that, the
write to the client is 24%, writes to storage 10%, socket reads 8% and the scheduler 5%. No Go function has more than 1.3% of its
own. A query makes 10 allocations of 1.1 KiB in total, and `mallocgc` is 3%. The same binary took 29 to 98 µs per read at 128
clients, depending on the host's other load, and the profile had the same shape at both ends. So only ratios from alternating
runs mean anything on this machine.

What was tried, on four cores of a quiet machine; CPU µs per operation, medians of three or four alternating runs:

| Variant | Read, 32 clients | Read, 128 | Update, 128 | App mix, closed loop | App mix p99 at 8,000/s |
| --- | --- | --- | --- | --- | --- |
| As built | 88 | 63 | 203 | 210 | 12.8 ms |
| Profile-guided optimization, from the app mix and pgbench | 83 | 70 | 214 | 214 | 14.9 ms |
| `MADV_HUGEPAGE` on the Go heap | 80 | 63 | 177 | 199 | 17.9 ms |
| The same on Pebble's and the row cache's memory too | 78 | 68 | 176 | 190 | 14.1 ms |

- **Profile-guided optimization** is within the noise, as a flat profile with 40% in the kernel predicts. It would make every build
  compile all dependencies again, so no profile is committed.
- **Huge pages** save about 5 to 10%. With the kernel's default `defrag=madvise`, a fault in an advised region compacts memory
  synchronously, which can take milliseconds, and p99 matters more. The nodes do not ask for them. An operator can set
  `transparent_hugepage=always`, under which faults do not wait.
- **An event loop** that resumes sessions as coroutines would keep each on one core and wake no thread. Query nodes with one
  processor each give an upper bound on its gain: two of them took 112 and 37 µs per read at 32 and 128 connections, against 130 and
  47 for one node with four. For 15 to 20%, every wait in a session would have to leave the loop or stall its neighbors. It was [built later](event-loop.md).
- **A read cache on the query node** that home validates still needs the request and the confirmation. It would save storage's
  reading, which was 9% of the app mix's CPU time before the span cache. Not built.

## What containment and locks added

From `540daa6` to `b891bcc`, a statement cost the query node about a fifth more. The host's speed varied threefold within minutes, so the clusters
ran side by side on the same four cores, and `SIGSTOP` let their clients take turns of 0.15 to 0.4 s. A figure is the median ratio of 10 to 24 such pairs. Two
copies of one binary still differed by up to 8%.

| Cause | Evidence | Change |
| --- | --- | --- |
| A transaction was a new object of 1.4 KB | A point read made 15 allocations of 2.3 KB, against 9 of 1.2 KB. `mallocgc` and page faults had 4% each. | A session recycles its transaction; calls and their prefixes are pooled. That leaves 7 of 0.4 KB. |
| A descheduled thread made its tenant's next 256 runs read the CPU clock | 2.9% of the app mix | The count follows the unexplained time until a reading confirms it: 0.8%, or 1.8% at 256 clients |
| Each reading of the meter's total read a clock, and a third run followed the last write | Below the noise | Both are gone for short statements. |
| A yield made two ordinary system calls | Go's monitor thread had 0.7 µs per statement, against 0.1 | One raw write to an eventfd. The monitor's share did not fall measurably. |
| The gate parks each statement on a saturated node | Without the gate, 0 to 3% less at 64 clients, and 10% at 256 | None: that is the price of its order. |
| Locked threads and the watchdog | Without them, at most 3% less again | None |
| More state per statement in the runner, the lock lists and the typed messages | About 3 µs, over dozens of functions | None |

| CPU time relative to `540daa6`, without the event loop | `b891bcc` | `86347a8` |
| --- | --- | --- |
| Prepared read, 64 clients | 1.15 | 1.00 |
| Unnamed read, 64 clients | 1.22 | 1.06 |
| Update, 64 clients | 1.08 | 0.99 |
| App mix on 64 databases, 64 clients | 1.12 | 1.07 |
| The same, 256 clients | 1.18 | 1.17 |

Other series gave 1.05 to 1.17 for the prepared read, and 1.09 to 1.21 for the app mix, whose throughput was 0 to 19% lower. So the app mix has not recovered.

`scripts/compare.sh` at 64 clients, in three alternating runs of 6 s on one machine with three groups at a time; PostgreSQL ran only in the turns of `2fdf8c0`:

| CPU per operation, µs | PostgreSQL | `540daa6` | `2fdf8c0` |
| --- | --- | --- | --- |
| Unnamed read, with the event loop | 138, 118, 120 | 84, 74, 74 | 65, 51, 54 |
| Prepared read, with the event loop | 62, 61, 68 | 59, 60, 63 | 59, 51, 71 |
| Update | 242, 215, 223 | 111, 109, 110 | 134, 105, 146 |
| App mix on 200 databases | 298, 276, 290 | 241, 191, 195 | 222, 237, 267 |

On a busy machine, that last row was 25 to 59% above `540daa6` in separate runs, but 6 to 12% in turns, and equal when both ran at once. The profiles have the same shape, and do not explain the difference.

Attempts without a gain beyond the noise:

| Attempt | Ratio to the same build without it |
| --- | --- |
| Profile-guided optimization, again | 0.96 to 1.05 |
| Prefetching the session's objects and stack when it resumes | 0.92 to 1.03 |
| The program's code in huge pages | 0.98 and 1.08 |
| The heap in huge pages | 1.09 |
| `GOGC=200` in place of the ballast | 0.96 |

## The app mix at `8745bd8` and `9407d36`

The published comparison had the app mix 27 to 33% above `540daa6`, in runs of 5 s; [a later profile](cpu-profile.md) found the causes. Alternating runs of 15 s at 64 clients, on reserved cores of a busy
machine, gave 10 to 20%:

| `DURATION=15 CLIENTS=64 scripts/compare.sh many-tenants` | CPU per operation, µs |
| --- | --- |
| `540daa6` | 227, 228, 148 |
| `8745bd8` | 262, 250, 177 |
| `8745bd8` without the backup | 262, 196, 187 |

The host became faster during the second round. In the other two, removing the backup saved nothing. One pair of 5 s profiles had 7% in flushes and compactions at `8745bd8` and none at
`540daa6`, so a short run may depend on whether it includes a flush. On the query node, the growth is spread over admission (4% of its time), the event loop's waits (3%), the weak pointer to a plan's
instance pool (1.5%) and the session's packages. No small change would remove it, and none was made. The rise from 1.00 to 1.03 round trips per statement was not traced.

In one trial of the fleet shape on oversubscribed cores, right after PostgreSQL's turn, `e02f949` fell behind: its p99 was 3.9 s while it used three cores. Two repeats on a less busy machine had
40 and 42 ms. The cause is unknown.

The published comparison's runs at the counts other than 64, as operations per second / CPU µs per operation:

| Benchmark | Clients | PostgreSQL | `db0e88d` | `540daa6` | `9407d36` |
| --- | --- | --- | --- | --- | --- |
| Read by key, unnamed statement | 16 | 34382/116, 35033/114, 33953/118 | 21519/100, 18461/116, 20492/106 | 21596/128, 25468/111, 22446/122 | 24732/115, 23933/118, 22197/126 |
| Read by key, unnamed statement | 32 | 33213/121, 34362/117, 32077/125 | 34808/70, 28792/82, 30299/78 | 28126/101, 31917/90, 32196/89 | 32743/89, 35764/82, 30077/97 |
| Read by key, unnamed statement | 256 | 25462/145, 21590/179, 22335/174 | 65996/47, 62220/49, 60963/50 | 67307/50, 57899/59, 58168/58 | 44461/74, 56119/61, 46537/74 |
| Read by key, prepared | 16 | 78508/51, 68215/58, 65558/61 | 21300/100, 18765/115, 20970/102 | 24272/118, 26833/105, 23090/120 | 24292/116, 24160/116, 21187/129 |
| Read by key, prepared | 32 | 75247/53, 67770/59, 68738/58 | 35059/69, 28502/80, 31196/76 | 28982/99, 30884/92, 31111/92 | 35768/82, 35455/82, 32446/89 |
| Read by key, prepared | 256 | 45740/84, 40821/103, 40108/105 | 71776/42, 72475/41, 63129/48 | 67604/50, 58191/58, 57251/59 | 51606/66, 58141/58, 53369/65 |
| Update by key | 32 | 11742/249, 10998/266, 9725/300 | 10400/275, 8534/335, 9164/317 | 12331/194, 12837/183, 11355/198 | 12307/191, 12429/185, 11274/205 |
| Update by key | 256 | 12978/280, 12336/289, 11534/318 | 19399/172, 19784/167, 19206/177 | 29187/103, 31784/93, 30234/96 | 21583/149, 23606/138, 23512/129 |
| Update by key | 512 | 12076/316, 9924/390, 9519/409 | 22426/157, 19785/178, 19442/181 | 32339/104, 31799/106, 30609/105 | 28475/137, 32061/106, 28576/149 |
| App mix, 200 databases | 32 | 12373/308, 14281/271, 11361/346 | 11296/287, 11022/293, 10348/314 | 17885/181, 13608/235, 14463/224 | 14161/236, 14789/220, 10896/311 |
| App mix, 200 databases | 256 | 17822/216, 20027/193, 19925/193 | 25541/128, 22443/149, 21398/155 | 33027/108, 31019/108, 29999/115 | 27320/134, 25081/144, 19493/191 |
