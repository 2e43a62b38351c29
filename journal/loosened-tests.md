# Review of loosened tests

A model that had written none of these tests compared each with its earlier form.

## Before `b8828e1`

| Test and commit | What it had lost | Outcome |
| --- | --- | --- |
| `TestRoutinesThatCommitWaitForEachOther`, `0ded9bc` | It warmed the lock table up, and ran half as long. | Restored. |
| `TestDDLAllocationsDoNotGrowWithCatalog`, `1a5f7db` | The least of single executions hides work that only some do. | It compares sums of 20 again, the least of five, after the bulk creation is resolved. |
| `TestDrainingAQueueInOneTransactionIsLinear`, `d455f7c` | Each further job in the queue could add 860 ns to a job's cost, up from 710. | Now 290 ns. The old sizes cannot return, because a wait's price rises after the 256th. |
| `lock_freeze`, `4495944` | A freeze may last 10 s in place of 2. | The bound stays. A stored table keeps its tokens, so a commit within its lifetime would break serializability, and a lifetime of 2 s failed `COMMIT` in [slow handovers](lock-handover.md). Only an operation that never returns reaches it. `TestTransferToUnreachableNodeFreezesLocksBriefly` now requires the old 2 s of a transfer whose target fails at any moment; the longest is 1.54 s. |
| The bucket tests, `88643f3` | A repeated runaway caused one long debt, and now causes one each time. | The old bound contradicts the hint. Until it has cost a burst, a runaway looks like a statement that fits, which a retry must complete. The tests of the hint became stricter, and the runaway's test now bounds each refusal by the repayment of one burst. |
| `waitUntilReclaimed`, `c1354c8` | It uploads a split database first, since a replaced incarnation now awaits that without a time limit. | The old limit of 5 minutes lost the sequences of an outage that must lose no history (`TestReplacedSequenceOutlastsTheUploadOfItsCommits`). A restore needs the store, so an outage retains only what was replaced at its start. The comparison of sizes is still exact. |
| `TestPlans`, `d5e48b6` | It runs `VACUUM` after each write. | Kept. Its round trips depended on a race with the background resolution, and every expected plan is still exact. `TestLimitedScanResolvesOnlyTheChunksThatItReaches` holds that resolution back. |
| `test/containment` | The default run has 1 in 199 cases, with wide limits. | [All cases ran](containment.md) with the strict limits. `-cases . -tolerant` runs all on a loaded machine. |

The fixes `350f442`, `96b8d43` and `5a7835b` have `TestChunksOfASplitDatabaseAreReadInParallel`, `TestOptionalImageOfASplitDatabaseHoldsBackNoChange` and
`TestWaiverIsNotRestoredWhileTheWatchdogChangesTheMeter`. Each failed with its fix removed.

## From `b8828e1` to `4104b03`

The review covered every removed line of a test, and every script of test/bugs that differs from its finder's.

| Test | Finding | Outcome |
| --- | --- | --- |
| `TestWorkThatIsNeverRefusedIsDelayedInDebt` | It passed without its fix: its empty queries were refused, and a refusal has a delay too. | It sends `Sync`, `BEGIN` and `ROLLBACK`, and allows no error. |
| `TestWatermarksRejectSnapshotsBelowForgottenEpochs` | Nothing covered the leader's call. | `TestCommandsForgetOnlyExpiredEpochs` does. |
| transactions/sequence_change_survives_rollback | A `setval` replaced 100 calls of `nextval`, so no values were reserved. | `TestRolledBackAlterationLeavesBusySequenceUnchanged` has the original steps, where no leader changes. |
| containment/huge_writers_starve_neighbor | 10 updates in place of 15 | Restored. |
| operations/unavailable_isolated_database_has_no_alert | It did not require a constant checksum, as the alert does. | It evaluates every clause, over 4 s. |
| replication/accepted_old_disks_* | They accept a refusal that every node logs. | Kept. A disk that a witness knows to be old [must not vote](../docs/replication.md#old-disks), and serving from it would return a deleted database. A silent outage still fails them. `TestOldDiskServesOnlyWhatIsRecoveredFromIt` covers the way out. |
| `TestUnreachableStoreStopsNoCommit` | An unchanged database's snapshot no longer succeeds in an outage. | Kept. That acknowledgment could name a store that lacks it. |
| `TestWaitThatPostgreSQLLacksEnds`, `TestUnrepeatableStatementPreventsReplay`, `TestClassThatNeverWritesTakesLocksUntilItIdles`, `TestInsertIntoAnUnreadTableIsLockedByItsStatement` | A fix changed the expected outcome. | Kept. Each requires the new outcome exactly, and the first three keep a case of the old one. |
| `truncateLogs`, `storagetest.Cluster.Restart`, the model of placement | The helpers follow a new mechanism: they wait out the retained log, lose the locks that would be recovered, and allow a degraded target only as the last resort. | Kept. |

## After `4104b03`

Another model, which had written none of these changes, judged each by its promise.

| Test | Finding | Outcome |
| --- | --- | --- |
| backup/large_commit_holds_back_backup, bulk_updates_exceed_backup_lag and long_validation_holds_back_backup | They measure between acknowledgments in place of send times, and omit the wait of the first lost row. | Kept. The promise covers acknowledged commits, and the result is never below the time from the first lost acknowledgment to the last. Limits and workloads are the same, and the finders' scripts passed 2 of 2 runs each. Neither form measures up to the loss of the cluster, so neither shows that every commit reaches the store in 10 s; backup/commit_behind_slow_upload_is_late does, and still fails. |
| `TestRecoveryUsesOnlyTheChainOfTheLastUpgrade`, `TestDeletedNameCoversADatabaseThatARecoveryHasLost` | They pass a tombstone's time in place of setting its modification time. | Kept. Times and expected results are the same, and the second also requires that a repetition or a copy changes nothing. `TestTombstoneCoversOnlyItsOwnCopy` still covers modification times. |
| `TestIDsIncreaseWhenTheClockStandsOrStepsBack` | Its replacement, `TestTransactionIDsAreUniqueWhateverTheClocksShow`, has both clock faults, but did not require an ID of at least its time. | That assertion is restored. |
| `TestBlockTakesLocksAfterItsClassHasIdled`, formerly `TestClassThatNeverWritesTakesLocksUntilItIdles` | It requires `Granted` in place of `Declined`, as its fix does, and that the new lock delays a writer. It no longer required an empty table once the idle reader had lost its locks and the writer had committed. | That assertion is restored. |
| `TestOldDiskServesOnlyWhatIsRecoveredFromIt` | It requires that the node reports no disk version before the recovery, and no longer after it. | Kept. The old assertion fails, because a recovered disk reports a version with its recovery epoch. `TestRollbackAfterARecoveryIsExposed` requires that witnesses still expose an old disk. The test also gained the refusal, the suspension and three restarts. |
| `TestSessionThatReleasedItsCatalogSeesTheLatest` | Its view has 256 KiB in place of 100 KB. | Kept. A session releases only a catalog above that size, and the assertions are the same. |
| `TestCommitsWaitWhileTheBackupIsBehind` | Its outage case blocks the uploader's requests. | Kept. The backlog now outlasts the round, and the expected waits are the same. |
| backup/large_commit_holds_back_backup | It left expected-failures for slow-cases, so CI does not run it. Nor does CI run the new backup/neighbor_uploads_exceed_backup_lag. | Kept. Their verdicts depend on the machine's speed. CI runs internal/backup/lag_test.go. |

No other test has lost an assertion or gained a wider limit since `4104b03`.

## After `063643c6`

| Test | Finding | Outcome |
| --- | --- | --- |
| The random corruption tests | A wider expected failure, omitted requests, spared blocks, and a check that started repairs | [Restored](bugs/lagging-replica-cannot-repair.md). |
| `TestRangeRecovery` | It deleted suspended databases and unsaved copies before its checks, and excused a database that had merged. | It [checks both](bugs/range-recovery-test-refuses-suspension.md), except for the parts of transactions that docs/operations.md allows. |
| containment/huge_writers_starve_neighbor | A burst of 150,000 | Restored. |
| operations/large_image_never_uploads | The clone had 180 s in place of 60. | It must be visible within 60 s, and answer within the documented 120 s from then. |
| backup/three_nodes_keep_former_store | With a paused majority of the system range, the change ran after the pause. | After the refusal, another node is paused in place of one replica, so every change ends with three paused nodes. |
| replication/replaced_member_removes_only_copy, interrupted_recovery_hides_merged_range and the cases of unsplit_survivor_steps.py | `skip_restore` replaced the default recovery. | They run both. survivor_removes_only_copy_of_left_side found no suitable placement in its 20 attempts in 1 of 2 runs. |
| `TestDroppedHistoryRejectsOldSnapshots` | It uses the slow clock. | Kept. Without the checks of the history floor, both forms failed 30 of 30 runs. |

## Cases that CI does not run

Each of these tests failed with its fix removed or at the commit before it. The first five are new.

| Case of test/bugs | Test |
| --- | --- |
| cold_scan_throttled | `TestNewLeaderDoesNotChargeForItsEmptyCache` |
| huge_row_deletes_time_out | `TestCommitThatAwaitsItsTurnHasNoTimeout` |
| old_snapshot_scan_is_quadratic | `TestScanAtOldSnapshotReadsItsHistoryOnce`. A first version compared two sizes, and passed without the fix: the excess is a factor of five at any size. |
| retry_after_setval_leaves_gap | `TestRetryRepeatsThousandsOfValuesAfterSetval` |
| split_database_insert_overload | `TestOverloadedSplitDatabaseRefusesOnlyAutocommitWrites`. The earlier test did not reach the commit path. |
| huge_writers_starve_neighbor | `TestDatabasesTakeTurnsAtHugeWrites` |
| storage_node_memory | `TestSmallNodeRefusesToReplaceHugeRowButDeletesIt` |
| logins_delay_neighbors | `TestLargeCatalogIsReadOnlyAfterThePassword` |
| unthrottled_message_flood | `TestWorkThatIsNeverRefusedIsDelayedInDebt` |
| knex_commit_error_loses_write | The script `lock_recovery` of `TestScripts` |
