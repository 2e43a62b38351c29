# Carrying the lock table through a leader change

## Problem

`COMMIT` must not fail without a node failure. At `ca9083a` a planned transfer, split or merge stored the lock table only as a hint: no token
survived, so every block requested its locks again and validated its reads. That had five faults.

- A table above 1 MiB was not stored, and one older than 2 s was ignored.
- A coordinator keeps more than 4,096 reads as one span per index. Validating that span failed for a write to any row in it, so a large block
  failed even if its table was stored. This was the common case, and I had expected the size limit to be.
- Each import renewed every lease, so a dead owner outlived repeated handovers.
- The stored table stayed in place. A crash within 2 s imported the locks of blocks that had ended.
- The next leader had to learn again which classes need no admission.

## Options

| Option | Outcome |
| --- | --- |
| Condense a large table to spans | Not built. Spans of different owners conflict, and the validation would still fail. |
| Postpone the handover while the table is large | Not built. One open block could stop a drain. |
| Keep the tokens; each commit deletes the stored table, and each leader issues new tokens that accept the old ones | Built, and replaced before it was committed. A request that fails after its grant, such as a duplicate insert, returns no new token. After a crash the old token would then stand for a lock that the stored table lacks. |
| Keep the tokens; grant and commit nothing until the stored table's deletion is applied | Chosen. It costs a database with a stored table one more replication per handover. |

A stored table now proves that nothing has changed since, so it needs no size limit beyond the table's own. Locks that share a filter store it once. Its
lifetime of 10 s only spares older leaderships the lookup, and is safe without clocks: such a leadership's versions hide the table from its successors.

The token also replaced the list of planned predecessors, by which a pipelined read had proved that its value was durable.

The simulation found one more hole, in about one of 200 seeds without faults. An operation that was requested just before a leadership started ended it without a
freeze. The freeze now belongs to the range.

## Results

A script moved or isolated the database three to four times a second and drained one of five storage nodes, with `--merge-delay 500ms` and 1 ms to storage.
The machine was busy, and the two versions ran at the same time, once each.

| Failures at `COMMIT`; at statements; of all | `ca9083a` | With the change |
| --- | --- | --- |
| `workload contention --clients 16 --duration 4s`, one range | 0; 21; 12,471 | 0; 0; 13,173 |
| The same in many ranges | Not run | 0; 0; 6,299 |
| 15 clients for 60 s, with `random()` in each block, 6,000-row reads, `COPY` and DDL; one range | 2; 9; 10,248 | 0; 0; 11,367 |
| The same with ranges of 256 KiB | 4; 7; 1,545 | 0; 0; 1,622 |

`TestRandomBlocksAcrossHandovers` passed seeds 1 to 700 at `13980ca`. Half of them cut a node's power during a handover or just after it.

## Stalls between faults

In the history check on VMs, split databases acknowledged no increment for 1.3 to 1.6 s without any fault. That is close to a lease, so I guessed at orphaned
locks. **The guess was wrong:** with exact handovers, a run still had eight stalls. Dumps of the lock table showed every probing client in the queue for
admission, behind a bulk rewrite and a dozen unrelated blocks. A block of a split database takes 50 to 100 ms at 3 ms, and each transfer restarted the 32
executions that end the queueing. A block that kept making requests also held the admission lock without limit.

Three changes were measured together: the statistics are stored with the table, classes that share no index do not queue behind each other, and the lock has a
time limit. `workload verify --no-faults --duration 40s --load 0.5 --load-rows 20000` ran alternately on six cores, with three query nodes, five storage nodes,
3 ms, `--max-range-bytes 1MiB` and `--merge-delay 2s`.

| Seeds 11, 12, 13 | `ca9083a` | `be3b9de` |
| --- | --- | --- |
| Stalls of at least 0.5 s | 4, 11, 3 | 0, 0, 0 |
| The longest, s | 1.27, 0.96, 0.76 | |
| Deadlock errors at statements, in 41,000 to 46,000 commits | 1, 0, 0 | 2, 1, 2 |

The deadlocks are the price of blocks that no longer queue. With seven times as many runnable threads as cores, both versions stalled for 1.7 to 4.9 s. There a time limit of 1 s for
every block gave 11 failures against 4, so a class with a known set of indexes now gets 5 s.
