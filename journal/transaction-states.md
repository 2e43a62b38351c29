# Transaction states as enumerations

## Problem

At 808e25a9, `transaction.Runner` had 209 methods and `kvclient.txn` 192. Their states were combinations of booleans that any of those methods could set, and nothing
checked which combinations were valid. A design review traced many recent regressions to them. It also found that the commit ran inside result delivery
(runner, executor, runner), that sentinel errors selected a write's strategy, and that the executor could call all methods of `kv.Txn`, including `Commit`.
Roles and a read cache were about to add to this code.

## Options

| Option | Result |
| --- | --- |
| One enumeration for the whole session | Not built. The client's state, the loss of writes and the retry scope vary independently: after `ROLLBACK TO`, a block is active although its writes are lost. Their product has 48 values. |
| Rewrite both types | Not built. Nearly every branch has a reproduction in test/bugs, so it would return. |
| Small enumerations, and types that own their fields, with unchanged behavior | Chosen. |
| Decide from the plan alone whether a statement joins a hot row's batch | Not built. An insert whose trigger updates a counter is batched, and only its execution finds that row. |

## Decision

| Enumeration | Values | Booleans that it replaces |
| --- | --- | --- |
| `transactionState` | idle, implicit, block, failed block | `isStarted`, `isBlock`, `isFailed` |
| `writeState` | intact, lost, awaiting a replay | `isLost`, `needsReplay` |
| `scopeState` | closed or open, retryable or irreversible | `isOpen`, `isFinal` |
| `lockPolicy`, with `hasLostReadLocks` | optimistic, pessimistic, streaming, both, interactive | `isInteractive`, `isPessimistic`, `locksOnlyReads` |
| `checkState`, `writeAttempt`, `homeContact` | three ordered values each | two each |

The first four have one transition function each. With the build tag `invariants` or `race`, an invalid event panics, and `checkInvariants` runs after
every action of a session and every routed storage operation. The SQL tests and the simulation violated none.

`Runner.runStatement` executes, verifies, commits and then delivers. `chooseWriteStrategy` selects one of five strategies once for each execution. Storage can still decline a patch,
which is now a result and not an error. A patch and a batch commit during their execution, because that is their purpose. The hot row's claim is a hook in the session's first read
instead of a wrapper around the transaction. Private errors still unwind the executor after a refused claim and for a restart, and `chooseRestart` alone classifies the latter.

`kv.Txn` is composed of interfaces by purpose. The executor gets `kv.StatementTxn`, with 24 methods and none that ends or restarts a transaction. A table's writer gets four.

| | Before | After |
| --- | --- | --- |
| Methods of `Runner` | 209 | 104 |
| Methods of `txn` | 192 | 100 |
| Booleans in `Runner` and its parts | 44 | 33 |
| Booleans in `txn` and its parts | 24 | 17 |
| Functions in package `transaction` | 300 | 311 |
| Functions in package `kvclient` | 399 | 401 |

The last two rows show the limit of this change. Most methods moved to types with one job, and most of those types keep a pointer to their owner. The only
mechanism that was deleted is [pinning](single-replay.md). Less code needs fewer mechanisms, such as the postponed replay or the two streaming policies.

## Speed

The release 808e25a9 and 1868dfb9, which also has unrelated changes, alternated on four cores of a busy machine, with their clients.

| | 808e25a9 | 1868dfb9 |
| --- | --- | --- |
| App mix, µs of CPU per operation, four runs of 10 s on new clusters | 143, 144, 152, 151 | 156, 143, 174, 174 |
| The same, 12 runs of 3 s on running clusters: median (range) | 164 (126 to 176) | 164.5 (132 to 181) |
| Operations per second in those 12 runs | 16,666 (14,799 to 23,192) | 17,031 (12,541 to 22,124) |
| `workload contention`, 32 clients, four runs of 1.5 s per pattern: failed | 0 of 189,736 | 0 of 186,348 |
| Its `tpcb`, commits per second | 3,333; 3,038; 1,916; 3,655 | 3,364; 3,752; 2,615; 2,433 |
| Its `checkout`, the worst ratio of medians (0.74) | 464, 622, 576, 398 | 461, 577, 217, 313 |
| Its `read-modify-write`, the best ratio (1.41) | 1,183; 2,246; 1,486; 1,298 | 1,550; 2,533; 923; 2,381 |

The first row suggested a loss of 12%. Those runs were about 45 s apart, and the machine's other load varied. With runs 4 s apart the loss disappeared. The geometric mean of all 20 contention ratios is 1.01.
With this change alone, `BenchmarkPointStatement` has the same allocations: 17 or 18 for a read, and 30 for an update. The noise would hide a difference of a few percent.
