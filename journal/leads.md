# Verdicts on suspected bugs

Reviewers (models) suspected these from the code and the documents of 063643c6. Other models tried them on the later code, and labelled the verdicts. "Read only" means that nothing was run to provoke the fault.
Cases are in test/bugs.

## Backup and recovery

| Lead | Verdict | Evidence |
| --- | --- | --- |
| `backup verify` replays no chain, so it would miss a row delta whose base value is wrong | Read only | Still true: verification.go compares checksums and the links of chains, as docs/backup.md says. No way to get a wrong base is known, and none was tried |
| A listed snapshot cannot be restored after a recovery from a long-absent survivor, or after `--abandon-former` | Not reproduced | `TestSnapshotSurvivesTheLostIndexUpdateOfACompaction`, backup/recovery_loses_listed_snapshot and backup/old_survivor_loses_archived_snapshot pass, and random runs with briefly absent survivors restored every snapshot. The absence of a whole window was not run. The loss after `--abandon-former` is documented |
| `backup restore` fails for a live database after an undated tombstone of format 2, or for a lost one whose name was reused | Read only | `TestUndatedTombstoneSparesTheNextDatabaseOfItsName` and `TestRestoreReturnsALostDatabaseWhoseNameWasReused` pass. The remaining triggers (a loss before the next upload, a manifest gap) were not run; by the code they give an explicit failure |
| A database of a discarded run returns after an upgrade is rolled back to copies with the same store | Outside the assumptions | Not run again. docs/backup.md and docs/operations.md require an empty store; bugs/rollback-of-an-upgrade-mixes-chains.md |
| Damage in the store goes unnoticed for days, and `backup verify` omits objects that only a timestamp needs | Read only | docs/backup.md#verify-the-backup states the pace and the omission. Not run |
| The backup stops until the operator cancels, if either store fails during `set-store` | Confirmed, as documented | One run for each store; journal/backup-store-setting.md. Canceling the copy, or `--abandon-former`, resumed it without a lost row. The error for a lost target advised `--abandon-former`, and now advises the cancellation |
| `unsealed_urls` has an empty string after the first `set-store` | Read only | `abandonStore` now skips an empty URL. The outdated line in bugs/first-set-store-starts-no-backup.md is removed |
| `status`, `node list` and `range list` show one side of a partition | Read only | Not run. A recovery no longer relies on that view: bugs/recovery-trusts-one-side-of-a-partition.md |
| No S3 object can exceed 78 GiB | Fixed | Earlier; `TestCopyOfALargeObjectFitsInThePartsOfAnUpload` passes. bugs/s3-object-is-limited-to-78-gib.md |
| The collector aborts the running uploads of a store's copy | Fixed | Earlier; `TestCollectionAbortsNoUploadOfACopy` passes. bugs/collector-aborts-store-copy.md |
| All nodes overwrite one probe key, which a store may limit | Fixed | Earlier; backup/store_with_write_limit_per_key_is_refused passes. The rate probe still shares a key, at most once a minute per node, and ignores its errors |
| `tlsBuffers` would panic with Go 1.28 | Read only | The type assertion is unchanged. The build uses Go 1.26.8, and no later toolchain was tried |
| At 100 kB/s to the store, a large clone gets 201 while its first image is unsaved | Outside the assumptions | On processes, a clone of 40 MB got 201 after 120.7 s. That is the documented end of the wait at a lag of 2 minutes (docs/backup.md#lag), which docs/restore.md now repeats. `restorable_through` stayed before the clone, and after the loss of the cluster `backup restore` named it and exited with 1. |
| One verification reported damage in an untouched store | Fixed | Probably the race with the collection of a manifest log: test/bugs/backup/verify_reports_collected_manifest_log. It remains before the finalization. |
| `--skip-snapshots` may write no `restores/` marker | Not reproduced | It was written in 3 of 3 runs, in the target's store. |
| A survivor that missed the first `set-store` revives a deleted database | Outside the assumptions | It returned only with `--accept-old-disk` and no `--backup-url`, which the manual requires there. |
| `buildChain` may prefer a collected duplicate | Not reproduced | 6 runs of 9 collections with a window of 1 h, and a leader that paused 0 to 12 ms after it had created an object. Every verification and restore passed. It was not confirmed that each pause left a duplicate. |
| `awaitsHomeReplicas` compares a foreign ID with local versions | Fixed | Earlier; backup/imported_database_loses_replaced_rows_early passes. `followsRecoveryOf` had the same mistake: bugs/deletion-of-lost-database-is-undone.md |
| A node that is paused beyond the window may index a collected image | Fixed | Reproduced in 3 of 3 runs, and on 063643c6: bugs/resumed-node-indexes-collected-object.md |
| A later base image may never complete | Confirmed, as documented | In one run, an optional image of 80 MB on a link of 60 kB/s was unfinished after 20 minutes. It was not repeated in the 4 minutes after the link became fast, and no metric showed a failure. The chain stayed whole, and a restore returned equal rows. |
| The first `backup verify` after `--abandon-former` reports the former store's objects as damaged | Confirmed, and now documented | 4 of 4 runs; the second exits with 0. The index still names those objects. Ignoring those that are older than the store's identity would also hide real losses after `--moved`, which leaves the same markers. |
| After `set-store --moved` of a renamed directory, the former path stays an `unsealed_url` | Confirmed, and now documented | Inferred from two waits of 90 s. `trySealing` cannot tell that path from an unmounted store. |

## Storage

| Lead | Verdict | Evidence |
| --- | --- | --- |
| An error of a Raft snapshot's transfer (link, full disk, decoding) ends the sending or receiving node | Fixed | Earlier, in efcb4c2e. Ran `TestWriteErrorEndsOnlyTheSnapshot` and `TestFailedExportFallsBackToKeys`; bugs/raft-snapshot-fills-disk.md |
| A snapshot's installation and the patch of a corrupt block wait for each other | Fixed | Earlier: a corrupt read aborts the installation, and none starts while a patch is due. Ran `TestNoInstallationStartsWhileAPatchIsDue` and operations/snapshots_starve_corruption_repair |
| A snapshot of tables would ship the deleted keys of a virtual table | Read only | The export has no such check, but no code enables or calls an excise, so no virtual table exists |
| A reader that was open before the patch of a corrupt block uses its result | Read only | All three users of `openEngineSnapshot` compare the patch count, and no fourth exists. No command uses a merge operator. The random corruption tests ran 100 to 1,000 seeds each without a wrong row |
| The index of a retained Raft log may exceed `--memory` | Fixed | Real by arithmetic (24 bytes per entry, up to 8 GiB of log), not run on processes. `TestRetentionEndsAtTheLimitOfTheIndex`; bugs/retained-log-index-exceeds-memory.md |
| `listDatabases` fails on corruption | Fixed | Earlier, in c8197f1b: it is redirected to another replica. Read `TestListThatReadsCorruptionIsRedirected` |
| After a power failure from which one machine does not return, a majority serves only with `--accept-old-disk` | Open | Deliberate: bugs/old-disk-votes.md proves that serving would let a rolled-back volume lose commits. Ran `TestUnconfirmedDiskWaitsForItsPeers` and replication/restored_volume_votes_without_witness. It is in the manual, not in the known issues |
| Two nodes with a corrupt footer reopen together, which interrupts their ranges | Not reproduced | On three processes, both nodes left service within 0.1 s of each other. The slowest of 3,592 inserts took 0.5 s, none failed, and the replicas matched. The first `set-store` was not run |
| A corrupt Raft log, manifest or node key, or an I/O error, ends the node | Read only | Intended and documented: the node stops, and counts as the lost minority. test/fault has `TestNodeWithCorruptDiskExitsAndIsReplaced` |
| With five replicas, a peer with a longer log that reaches only one restarted node blocks an election | Open | Deliberate: a timeout would lose a commit of which the node has proof (bugs/old-disk-votes.md). Ran `TestMajorityOfFiveDefersToALongerLogThatOneMemberReaches`. It is in the manual, not in the known issues |
| A query node keeps a dead route after a second recovery, and a recovered merged range keeps its ID if nobody knows the merge | Read only | Both remain as limits in bugs/second-recovery-has-lower-generation.md and recovered-merged-range-is-not-replicated.md. Neither was tried on processes |
| A recovery misses a better survivor that has not started, or needs over 1 s to answer across a partition | Read only | The probe still has 1 s. No timeout tells such a node from a lost one; the procedure has the operator start all survivors and check the plan's lost nodes |

## Transactions

| Lead | Verdict | Evidence |
| --- | --- | --- |
| A recovered storage panic counts as a definite failure of a commit that may apply | Fixed | Fixed earlier. Ran `TestPanicAfterAProposalReportsItsOutcome` and `TestPanicBeforeAProposalDiscardsTheView`; bugs/panic-spreads-beyond-its-request.md |
| A panic in the session after its commit was sent gives `XX000` | Fixed | Shown only with an injected panic. It now gives `40003`; outside a statement the connection closes without a message (that part has no test). `TestPanicAfterACommitReportsAnUnknownOutcome`; the same journal file |
| A panic in a read cache's freshness round strands other tenants' reads | Fixed | Fixed earlier. Ran `TestPanicInFreshnessCheckWakesItsReads`; bugs/panic-in-freshness-check-blocks-reads.md |
| The read cache serves a snapshot from before a forced recovery | Fixed | Fixed earlier. Ran `TestSnapshotBeforeRecoveryIsRefused`; bugs/read-cache-ignores-recovery-version.md |
| A change of a row that the change stream omits would leave a cached copy stale | Read only | Read `publishLocked` and `readLocked`: a reclaim or a new incarnation ends the stream, and intents make it unavailable. Not every writer was audited, and nothing compares a copy with home. |
| A resend's bounded search of the change log could miss a commit's outcome, and apply it twice | Not reproduced | Ran `TestResendFindsEveryOutcomeThatTheWindowAdmits`. The one caller of `LogChange` feeds the window, and `canLogOutcomeLocked` excludes resends and registered commits. The weights remain a de facto stored format. |
| A commit group spreads one range's outage, or drops a member's state | Fixed | Groups were deleted earlier; bugs/commit-group-spreads-outage.md |
| A Prepare trusts that a new row's index entry is absent, which an orphaned entry after a recovery would violate | Read only | Read `readRecord` and `prepare`: the entry is overwritten without history, so older snapshots lose the orphan and the size is overcounted. No orphan was produced. |
| A row template locks a key that its insert does not write | Fixed | Query nodes no longer make templates (commit 8a845e22). |
| A quiet sequence skips a value after a lost reply, a later allocation and a change of the leader | Open | Reproduced on processes: test/bugs/transactions/quiet_sequence_skips_value_after_lost_reply; bugs/resent-allocation-skips-value.md |
| A commit can apply late, after its client got `40003` | Outside the assumptions | It breaks no promise: "once or not at all" sets no time, and docs/guarantees.md says how to settle it. No fence is simple, because the query node cannot reach storage and a deadline needs clocks. Read bugs/late-request-applies-after-its-error.md. |
| Goroutines that handle a tenant's data have no `recover` | Fixed | Fixed earlier; the recover sites were listed, and the peer, storage and coordinator panic tests run. The Raft loop, lock timers and some inner goroutines of the backup stay fatal. bugs/panic-spreads-beyond-its-request.md |
| Waits of commits, freshness rounds and forwarded statements have no bound | Read only | Read the loops in commit.go, twophase.go, client.go and hotrow/forward.go: a cancellation ends each, except the fetch of a committed result. |
| A snapshot's receiver that hangs but still answers keeps the sender's slot | Read only | Unchanged, according to the same journal file. |
| Statements of a split database stall for 16 to 25 s under faults | Open | Scans beside bulk writes took 10 to 40 s under minority faults, before the fix of test/bugs/containment/old_scan_pages_through_earlier_deletions, and were not run again. Writes stalled for 12 to 24 s under repeated power failures on overloaded cores; the cause was not isolated. No test shows it. |
| `40001` after `READ ONLY` in a savepoint, or after a deadlock has taken read locks | Fixed | Both cases and a tester's variants pass. |
| `resolveDeadlocks` used 45 s of CPU time | Not reproduced | 36 runs with 40 or 400 contending clients. |

## Budgets

| Lead | Verdict | Evidence |
| --- | --- | --- |
| A change of leader loses the reservations of open blocks, so the storage ceiling is exceeded | Fixed | On processes, 41 MB against a ceiling of 20 MiB before the fix, after a crash and after a planned transfer; within the ceiling after it. bugs/leader-change-exceeds-storage-ceiling.md |
| After 32 different expensive texts in one debt, a cheap statement is refused | Open | Fixed for a read by key after texts of another kind. It remains after 32 expensive texts of the same kind: containment/many_expensive_equalities_refuse_key_read is an expected failure. bugs/many-expensive-texts-refuse-key-read.md |
| In a debt, asyncpg's first read by key of a table with an enum array gets 53400 | Fixed | The cost of parsing and planning its catalog query was refused as expensive. bugs/first-execution-is-refused-in-debt.md |
| An unlock inside a larger query, such as `CASE`, gets 53400 | Fixed | For scalar expressions. A query with a table or another function stays subject to the budget, as docs/budgets.md says. bugs/conditional-unlock-is-throttled.md |
| Any peer's PROXY header chooses its rank in connection admission | Open | Reproduced on processes: 20 of 27 neighbors timed out. `--trusted-proxies` ends it, but the default trusts every peer: containment/forged_proxy_headers_outrank_neighbors is an expected failure. bugs/forged-proxy-headers-outrank-neighbors.md |
| The cache of plan variants in `plan_choice.go` has no quota | Fixed | Read: `Compiler.PutVariant` charges the database's quota in a cache of 64 MiB, and the statistics have bounded counts that are in the tenant's size. Not run. |
| WebSocket pings may be unmetered | Fixed | Read bugs/empty-websocket-frames-delay-neighbor.md (`TestOnlyFramesWithoutPayloadAreLimited`). The tests of internal/sqlhttp pass. |
| SASLprep of a long password may be unmetered | Fixed | Read bugs/long-role-password-is-not-metered.md (`TestLongRolePasswordIsRefused`). The tests of internal/sql pass. |
| From 2 s after a spike of 30,000 statements/s on one core, the pooled p99 stays above 1 s | Read only | journal/stable-overload.md attributes it to the clients' own queues, which then hold 2 s of statements. Not run: it needs an idle machine. |
| At an eighth of the fleet's size, refused work failed 3.8% of a viral tenant's operations | Read only | Not run: it needs a fleet. |
| The comparison of changed schemas (`isAffectedBySchema`) is not metered | Fixed | On processes, with 3,000 changed schemas and 500 roles, a statement ran for 4.4 s with a timeout of 100 ms, and 0.10 s after the fix. bugs/comparison-of-schemas-is-not-metered.md |
| `SELECT * FROM pg_advisory_unlock(1)` gets 53400 | Fixed | On processes, in debt, it returns true. bugs/unlock-in-from-clause-is-throttled.md |
| On slow storage, an advisory lock outlives its failed release until its lease expires | Read only | The recorded cost in bugs/advisory-release-ignores-statement-timeout.md. It only delays other holders. |
| One text with cheap and expensive arguments has its cheap calls refused | Fixed | `TestExpensiveArgumentSparesOtherArguments` passes. |
| A crash forgets 10 s of the daily count of autoscaled work | Read only | Documented in docs/budgets.md#autoscaling. It favors the tenant. |
| Small blocks exceed the storage ceiling | Fixed | Read bugs/small-blocks-exceed-storage-ceiling.md (`TestSmallBlocksTogetherStayWithinTheStorageCeiling`). |
| A `jsonb` parameter of 10 MB over HTTP gets 53200 on a node of 1 GiB | Fixed | Objects fit up to 14.3 MB on the release, 8.7 MB before the fix and 14.3 MB after it. `TestDecodedRequestLeavesMemoryToItsParameter` |
| Open blocks exceed the storage ceiling without a fault | Confirmed, and now documented | 24 blocks of 40 inserts of 22 kB committed 21,120,000 of 20,971,520 bytes. By the code, a large block reserves again only after 1/32 of its writes (`isMeasuredLately`), which allows 660,000 bytes here and keeps the time of its measurements linear. |

## SQL

| Lead | Verdict | Evidence |
| --- | --- | --- |
| `INSERT ... SELECT` with a volatile call left of a `LEFT JOIN` repeats values | Not reproduced | Five forms beside PostgreSQL 17. `nextval` gives equal counts. A subquery's function that counts the target's rows differs as PostgreSQL's choice of join order does. |
| A `float8` frame of `1e308 FOLLOWING` gives `22003` | Fixed | bugs/float-range-frame-overflows.md |
| Month offsets of `RANGE` follow the standard | Fixed | bugs/month-range-frame-moves-backward.md |
| A generated column accepts `DEFAULT` through a view | Not reproduced | `INSERT` and `UPDATE` through a simple view gave PostgreSQL 17's results. |
| An old index that orders `oidvector` values gives wrong rows | Read only | The changelog has the upgrade step; bugs/oidvector-order-ignores-length.md |
| A bound portal takes no table lock or snapshot | Fixed | `Sync` in a block starts it. Like a cursor, it can still see later commits of rows: bugs/cursor-follows-snapshot-of-block.md |
| A routine's cursor over a write runs although it is never fetched | Open | The fix was undone: bugs/started-query-mixes-session-states.md |

## Seen once or twice, without a case

- Under memory pressure, 6 of 3,900 HTTP batches got `57014` for a client that was still connected, against 0 of 2,700 before the change of their memory accounting. The peak rose from 280 to 430 MiB of 512.
- A deferred trigger that writes 100 kB got `54000` when other blocks' reservations filled the storage ceiling. Blocks that stayed open there across a finalization got `40001`.
- A lateral claim gets `0A000` for implied filters such as `priority > 4.5` under `> 5`, which it accepted before the comparison of constants.
- In a split database, an insert of 3,999 text keys got `55P03` behind a duplicate.
- `node list` briefly showed no replica for a killed node that had 9, so `node drain` might end early. It did not in two tries.
- `corrupt_replica_count` is 0 for about a second while the node reopens its store.
- With leader changes, one image journal got no new part for 10 minutes.
- 10 of 1,260 generated transactions with deferred triggers succeed where PostgreSQL gives `23P01`. No overlap remained.
- A routine's query of `pg_stat_activity` after its `COMMIT` makes `CREATE TABLE` wait. Another session's `REFRESH MATERIALIZED VIEW` gives `55006` to a cursor over an SQL function.
- After `REVOKE` and `DROP TABLE`, an open `READ ONLY` block keeps its access.
- `COMMIT; SET TRANSACTION READ WRITE` in a routine gives `25001` under a read-only default. `SET LOCAL` outside a block sends no warning. `WHEN OTHERS` catches `RAISE query_canceled`.
- With many large open blocks at the storage ceiling, a `DELETE` of a block's own row can get `53400`, also on 063643c6.
- A loop can get an error for a row that it never fetches, where PostgreSQL reads the order from an index: with `GROUP BY` and `ORDER BY` of one expression, or a sort key that a join equates to an indexed column. 95753049 did not.
- Of 84,000 random statements with foreign keys, 8 succeed where PostgreSQL and 95753049 give `23503`. They were not minimized. Some cascades fire triggers in another order than PostgreSQL.
- After `range recover --skip-restore`, a second recovery reports names as lost that were deleted since.
- Under CPU overload, four blocks that had not idled got `40001` during planned transfers. With storage down, an advisory lock call took 3.3 s under a `statement_timeout` of 300 ms.
- `ALTER DATABASE ... SET` does not wait for its upload, and `check-indexes` beside a restore gets 503.
