# The validation of a two-phase commit blocks all writers

**Found by** an independent tester (a model).

**How it shows.** One report statement stops every write of its database, also to unrelated tables, for as long as its commit validates its reads.

**Cause.** A two-phase commit took its version before it validated, which holds back the resolved version of the change log. The backup's rule then counts the backlog
as unlimited ([cost](../backup-lag.md#cost)), and no commit of the database is exempt.

**Fix.** A commit whose reads took over 1 s takes its write locks, and then locks and validates its reads (`internal/kvclient/long_validation.go`). It then has nothing to validate at its version.
From the request for the read locks on, home ends each of its waits after 1 s. It then reads past uncommitted writes, whose blocks wait for its end, as in the remedy of a deadlock. Behind any other lock, the statement restarts.
Older nodes ignore `Locker.IsSpeculative`, so the fix needs cluster version 6.

**Regressions,** from independent testers (models). The request for the read locks terminated a block that had idled for 30 s after a write, and still did beside older storage nodes.
The read locks preceded the write locks, so a commit that waited for an idle block's key stopped the writers of its source table without a bound.
A commit that failed after its validation, as after unrelated DDL, kept the read locks through the statement's next execution. Every failure now releases them.

**Failed attempts.** Waiting for a block's write lock fails the statement with `55P03` behind an idle block, where it can commit first. Validating at the version after 1 s kept the bug for that case.
There, a statement of 2 s twice took over 150 s, once on 063643c6: two traces showed validations of 14 s that ended in an abort, presumably by a change of leadership.

**Cost.** Three more round trips. A write that would have made such a commit fail now waits for it, and so does the commit of a block whose write it has passed.
A statement runs again if another commit or a table lock keeps it from its read locks for 1 s.

**Tests.** `TestLongValidationOfTwoPhaseCommitPrecedesItsVersion`, `TestLongValidationWaitsForWriteLocksWithoutReadLocks`, `TestFailedCommitReleasesItsValidationLocks`, `TestSpeculativeRequestEndsAndSparesAnIdleHolder`,
`TestSpeculativeRequestPassesNoPinnedHolder`, test/bugs/backup/two_phase_validation_blocks_writers, and in test/bugs/transactions waiting_commit_blocks_writers_of_its_source, restarted_report_keeps_validation_locks,
long_validation_fails_beside_old_storage and validation_beside_idle_block_spares_writers. The cluster simulation takes this path for every validation in a third of its seeds.

## `NOWAIT` failed for a free row

**Found by** an independent tester (a model), as a regression of the fix.

**Cause.** A block whose write the validation had passed waited for it at every lock, like a block that yields in a deadlock.

**Fix.** It waits only at its commit. The validating transaction already has all of its locks, so the block's further locks conflict with those in the usual way.
The exception is a write lock beside its read locks, which the wait at the commit makes safe. Without it, the tester's block still failed, because an update by key sends its precise write lock with the next request.

**Tests.** `TestHolderWaitsForASpeculativeReaderOnlyAtItsCommit`, `TestOnlyAPassedHolderWritesBesideASpeculativeReader`, `TestBlockThatAValidationHasPassedWaitsOnlyAtItsCommit`, and in test/bugs/transactions
nowait_fails_after_validation_reads_past_block and nowait_fails_after_validation_passes_idle_block.

## `57P03` beside a majority

**Found by** an independent tester (a model). 063643c6 has the bug too.

**Cause.** The 10 s of an outage counted from a request's first failure, so they included the time for which the next leader evaluated it.

**Fix.** An attempt that has reached a node and lasted over 3 s starts those 10 s again. A silent node, or a leader without a majority, fails a request sooner. The final request of a commit is short, and keeps its limit.

**Tests.** `TestLongEvaluationBetweenLeaderChangesIsNoOutage` and test/bugs/transactions/long_validation_gets_57P03_after_leader_restart.
