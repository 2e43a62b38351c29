# Tests that do not depend on timing

## Problem

All packages run in parallel on a loaded machine, and one test that fails once fails the whole run. Running the suite again
finds such tests too slowly: it takes 8 minutes, and most of them fail in under 1% of the runs.

## Ways to find them

| Method | Runs | Found |
| --- | --- | --- |
| Eight copies of a test binary on two cores | 24 of each of 18 packages | An idle timeout that raced with the first call; `lock_timeout` applied to a free advisory lock |
| Stopping the test process (`SIGSTOP`) for up to 50 to 400 ms, every 10 to 90 ms | 4 to 10 of each package | A lock test that failed after a stall of 200 ms, and then hung; a response consumed by pgx |
| The race detector | 1 of 4 packages | Nothing |
| Reading | The tests with sleeps, sockets or processes | Minimum counts of evidence within a fixed duration; a 20 ms `statement_timeout` left on for the next statement |

Stalls found what contention did not, because contention rarely delays one particular step by a whole timeout. To repeat it:

```sh
go test -c -o package.test ./internal/kvclient && cd internal/kvclient
../../package.test & while sleep 0.05 && kill -STOP $! 2>/dev/null; do sleep 0.2; kill -CONT $!; done
```

## Fixes

| Cause | Fix |
| --- | --- |
| The product was wrong: `lock_timeout` covered the commit of a lock that nobody held | It starts after the first refusal |
| A timeout of the product decides the outcome | `storagetest.SlowClock`, at a thousandth of the real rate |
| A fixed duration must yield enough events | The history check runs further rounds |
| The setup of `TestRangeSplitsWhileItsLeaderCannotReachTheSystemRange` chose its node and range while placement still moved replicas | It waits until each range is within one group, and splits four times whichever range the node then has. With one split, a reviewer (a model) saw it miss the bug in 8 of 20 runs. |
| A paced image in `TestBaseImagesBoundTheReplay` multiplies the delay that parallel tests cause, and timed out once under the race detector | It runs alone, with the same assertions and timeout. That lowers its load; the cause is inferred. |
| The watchdog took the start of the in-process cluster for the heap growth of a test's first statement, and gave `53200` | A node with a memory limit collects garbage first. `TestWhatOneSessionRetainsIsCharged` failed 8 of 480 runs under the race detector before, and 0 of 960 after. |
| `beginDeferredPatches` probed with a `lock_timeout` of 1 ms, which a replay of its block repeated and exceeded | The probe is a block of its own |
| pgx starts a background read after a write of 15 ms, and keeps it after `Hijack` | `SyncConn` first. Five of eight stalled loops hung within 50 s before, and none after. |

The last one looked like a lost wake-up in the server. A goroutine dump showed the server idle, with its response sent.

`testing/synctest` was not tried for the lock tests: Pebble's pools and the process's clock are shared between tests.

`TestStagedCommitIsVisibleBeforeItsResolution` counted the stored intents directly after a scan. On busy cores, some remained in 32 of 1,545 runs at 808e25a9 and in 28 of 1,566 at a661aba2.
It now waits for that count to reach zero. Its bound on the rows that a point read resolves failed in 2 of those 1,566 runs, and in none at 808e25a9; that is unexplained.

## Two storage tests that raced with placement

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `TestDataPathServesWhileSystemRangeIsDown` | 6 of 144 runs on overloaded cores, and 3 of 144 on 063643c6 | In all nine, placement was moving a range's only replica to the node that the test stopped. | The other node runs without placement. 192 of 192 runs passed. |
| `TestNodeAcceptsNoReplicaBeyondItsLimit` | Once, on busy cores | The node joined during the initial splits, which doubled its three replicas. | It joins after them. 192 of 192 runs passed. |

## A test that needed a young process

`TestDroppedHistoryRejectsOldSnapshots` looped without end in the third of three repetitions on busy cores. It waits for history in epoch 0, and the version clock leaves that 134 s after the start of the process.
It now uses the slow clock. Its statements and assertions are unchanged.

## Cases that failed on a slower machine

| Case in test/bugs | Cause | Change |
| --- | --- | --- |
| clients/pipeline_restart_skips_sequence_values | It allowed one leader change, and [a new cluster had more](bugs/new-cluster-changes-leaders.md). | It runs without leader changes, and allows no gap. |
| operations/corrupt_last_copy_stalls_neighbors | The node [awaited peers that it did not have](bugs/corrupt-last-copy-stalls-compactions.md). | Fixed. A deterministic Go test replaces the case in CI, because its verdict is a latency. |
| operations/recover_exits_with_0_after_losing_database and four others | After a setup of over 10 s, the daily scrub had ended before the corruption. | They start a new pass. |

Neither 12 jobs on 6 cores nor a filesystem that froze for 0.1 to 0.5 s every few seconds reproduced a failure, in one run each of all 732 cases.

In later repetitions on the freezing filesystem, recover_exits_with_0_after_losing_database failed in 3 of 136 runs. A flush had stored the load's intents, and `corrupt_row` flipped a bit in that obsolete copy too.
All four further runs with such a copy failed. A corrupt block of intents is metadata, for which a recovery [has no source](bugs/recovery-gives-up-corrupt-databases.md), even if they are resolved.
The case is about a block of rows, so the helper now spares that copy. No assertion changed.

## A hook that held the only slot

`TestSchemaChangeWaitsForLongPipeline` hung once on two busy cores. Its hook awaited another session while it held a processor slot, and that session waited for the slot at the end of its time slice.
A call to storage gives up the slot, so the hooks of `scriptedTxn` now do too. No assertion changed.
