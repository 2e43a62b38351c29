# A panic could end a node, or report a commit as failed

**Found by** a model's review of the design, from reading. No input is known to trigger any of these.

**Cause.** Storage turned each panic into a definite error, even after the request's proposal, and kept serving from a view that might hold an unproposed command.
Many goroutines that handle one tenant's data had no `recover`.

## Panics

| Where | Fix or verdict |
| --- | --- |
| A storage request, after its proposal or the start of a wait | The proposal or the queue keeps the request, and reports its real outcome. |
| A storage write, before its proposal | The leadership resigns, which discards its views. The request fails, and has had no effect; a resent commit gets `40003`. |
| Reading the change log | It unlocks the tenant's mutex in a `defer`. The other sections without one only copy fields. |
| Decoding a storage request, a freshness check, a listing, the early read of a commit's keys | The request fails; the early read is skipped. |
| A call from another query node | The call fails. The sender of a forwarded statement then learns its outcome from storage. |
| A hot row's batch, outside its own `recover` | The node survives. That code depends on no statement. |
| The load and the catch-up of a cached copy, also for a short reply | The copy is dropped. A freshness round already ends in a `defer`. |
| A commit's parallel steps, resolutions, heartbeats and tasks | A step fails its commit, which is not decided yet. Home finishes or expires the rest. |
| An HTTP connection | It finishes once. A login has no goroutine of its own any more. |
| The backup's jobs, manifest maintenance, verification and collection; the preparation of a snapshot's table | The job fails, and is retried like one with an error. Some of their inner goroutines, such as those that fetch objects, remain fatal. |
| The Raft loop, and the timers of a lock table | Fatal by design: their state is shared, or may be half changed. |
| A session, between a commit's request and its reply to the client | `40003`, also for a patch, a batch or a forwarded statement. Outside a statement, the connection closes without an error message. |

Builds with the tag `invariants` recover in none of the new places, so that an assertion still fails a test.

## Waits

| Wait | Fix or verdict |
| --- | --- |
| A one-phase commit that is repeated after `StatusAborted` or `StatusTooOld` | It now ends with a cancellation. Each of these is a definite failure. |
| A two-phase step that is repeated after `StatusRetry` | Storage waits before that status, and a cancellation ends the loop. |
| A commit's evaluations in storage | Each repetition follows another write's progress. |
| A request that awaits its turn | The node makes progress, and a cancellation ends the wait. |
| A freshness round of another tenant | Its owner always wakes it, and a cancellation ends it. |
| The call to a hot row's owner | Pings end it if the owner is silent. It outlasts a cancellation only to fetch a committed result. |
| A snapshot whose receiver answers `snapshotWait` | Unchanged, because an installation can take long. A receiver that hangs there but still answers keeps the sender's slot. |
| Linking a snapshot's tables | It repeats only if a compaction has changed the last listed table. |

**Cost.** A write that panics restarts its range's leadership on the same node, which interrupts the range's other databases like a split.

**Tests.** `TestPanicAfterAProposalReportsItsOutcome`, `TestPanicBeforeAProposalDiscardsTheView`, `TestResignedLeadershipIsReplaced`, `TestPanicAfterACommitReportsAnUnknownOutcome`, `TestPanicOfAHandlerFailsOnlyItsCall` and
`TestPanicOfABackgroundRequestKeepsTheOutcomeOfItsCommit`. The other rows have no test.
