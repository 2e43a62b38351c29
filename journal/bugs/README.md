# Bugs

Each file records one bug: who found it, its cause, its fix and its test. The sections are model-labelled from the file names, and a bug that spans several mechanisms is listed once.
The [known issues](../../docs/reference/known-issues.md) list those that are still open.

## Backup and restores

- [Requests to the backup store had a fixed timeout or none](backup-store-timeouts.md)
- [A base image that took over 10 minutes never finished](base-image-outlasts-its-version.md)
- [A stored `regrole` constant failed in a clone](clone-lacks-stored-role.md)
- [Deleted bytes outlasted the first due collections](collection-leaves-early-objects.md)
- [Commits waited for a store that had already stalled](commit-waits-for-stalled-store.md)
- [Commits outran the backup without a fault](commits-outrun-the-backup.md)
- [Commits were acknowledged behind an upload whose size the leader did not know](commits-precede-an-unmeasured-upload.md)
- [Commits were acknowledged long before their database's image reached another store](commits-precede-image-in-another-store.md)
- [A busy database's commits did not wait for its image in an emptied store](commits-precede-image-in-emptied-store.md)
- [A copied dev directory used the original's store](copied-dev-directory-uses-original-store.md)
- [Objects of a former store brought back a discarded run](copied-objects-mix-discarded-history.md)
- [A copy of the store changed the time of each deletion](copy-of-the-store-redates-tombstones.md)
- [A directory store hid read errors, and trusted unsynced files](directory-store-errors-and-syncs.md)
- [The tombstone of a discarded deletion acted after the rollback](discarded-tombstone-outlives-a-rollback.md)
- [The documented copy to another store omitted the tombstones](documented-copy-omits-tombstones.md)
- [The first `backup set-store` starts no backup](first-set-store-starts-no-backup.md)
- [A fleet restore gave a snapshot an older state](fleet-restore-fills-snapshot-with-older-state.md)
- [Another statement's timeout ended a commit's wait for its upload](foreign-cancellation-ends-upload-wait.md)
- [The backup omitted commits that followed a forced recovery](gap-marker-drops-two-phase-commits.md)
- [Held uploads overtake an inherited backlog](held-uploads-overtake-inherited-backlog.md)
- [Urgent uploads limited each object to 17 databases](urgent-uploads-limit-batches.md)
- [Each held upload scanned every backlog of its node](upload-order-scans-every-backlog.md)
- [A reader of a running cluster's manifest reported lost history](manifest-listing-is-no-snapshot.md)
- [A superseded export left a gap in history that was still logged](superseded-export-leaves-gap.md)
- [Neighbors' large uploads kept small commits out of the backup](large-uploads-delay-neighbors.md)
- [The last manifest segment of a crashed node is lost silently](last-segment-of-crashed-node-is-lost.md)
- [A late tombstone covered the next database of its name](late-tombstone-covers-later-database.md)
- [Later uploads overtake an acknowledged commit](later-uploads-overtake-acknowledged-commit.md)
- [A restore lost its lease while it read past a dropped table](load-lease-without-rows.md)
- [A restore does not detect the loss of a whole manifest log](manifest-log-is-lost-with-cluster.md)
- [A restore does not detect the loss of a manifest log's tail](manifest-tail-is-lost-with-cluster.md)
- [A restore does not report a missing object](missing-object-is-not-reported.md)
- [A snapshot in an empty mount point was lost at the mount](mount-point-hides-snapshots.md)
- [A node kept uploading to the former store](node-keeps-uploading-to-former-store.md)
- [A storage node without a backup store raised no alert](node-without-a-store-has-no-alert.md)
- [Each node judged the backup store alone](nodes-disagree-on-the-backup-store.md)
- [The objects of an interrupted step misled a later restore](objects-of-an-interrupted-step.md)
- [The original below a mounted copy of the store acknowledged a snapshot](original-below-a-mounted-copy-is-confirmed.md)
- [An outdated copy of the store counted as complete](outdated-copy-of-store-is-trusted.md)
- [Overlapping changes of the store left wrong markers](overlapping-store-changes-leave-wrong-markers.md)
- [Three nodes with another store stopped the uploads of all others](partial-store-change-stops-backup.md)
- [A query node without a store acknowledged deletions](query-node-without-store-confirms-deletion.md)
- [A round that queued behind an upload released the waiting commits](queued-round-counts-as-a-silent-store.md)
- [A deletion during a change of the store stopped other uploads](refused-tombstone-stops-uploads.md)
- [Removed nodes kept a former backup store in use](removed-nodes-keep-former-store-in-use.md)
- [A restarted leader acknowledged a huge commit before its upload](restart-counts-as-a-store-outage.md)
- [`restorable_through` was ahead after a gap](restorable-through-is-ahead-after-gap.md)
- [A restore could revert a role's password](restore-reverted-role-password.md)
- [A restore of the fleet created a database whose deletion was confirmed](restore-revives-a-deleted-database.md)
- [Retention makes restores fail and verifications report false damage](retention-misleads-readers-of-the-manifest.md)
- [An upload to the former store continued the chain of the next one](rolling-store-change-leaves-hole.md)
- [A restore by root made a directory store unusable for the nodes](root-owns-files-of-a-directory-store.md)
- [A tombstone that was uploaded to another store got a new time](second-upload-redates-a-tombstone.md)
- [A read of `last_value` waited for the upgrade's base image](sequence-read-waits-for-base-image.md)
- [An export or a scan is slow beside bulk writes](slow-export-beside-bulk-writes.md)
- [Commits around a slow upload were acknowledged long before the store had them](slow-link-delays-acknowledged-commits.md)
- [Many small backlogs exceeded the link](small-backlogs-exceed-link.md)
- [A series of small clones outran the backup](small-clones-outrun-the-backup.md)
- [A snapshot was acknowledged without a readable state in the store](snapshot-acknowledged-before-its-upload.md)
- [Concurrent requests exceeded the limit of snapshots](snapshot-limit-ignores-proposals.md)
- [A snapshot of a former store got 503 for good](snapshot-of-a-former-store.md)
- [A change of the store ended the history of an idle database of storage format 1](store-change-loses-history-of-format-1-database.md)
- [A snapshot was acknowledged in a copy of the store that lacked a part of its chain](store-copy-lacks-an-earlier-object.md)
- [The store counted as silent until the uploader ran](store-counts-as-silent-at-start.md)
- [`--timestamp` silently omitted a database that was imported later](timestamp-omits-an-imported-database.md)
- [One cluster's tombstone hid another cluster's live database](tombstone-covers-other-clusters.md)
- [One unavailable range ended a node's collection](unavailable-range-ends-collection.md)
- [Unfinished uploads kept a deleted database's bytes](unfinished-uploads-stay-in-the-store.md)
- [Each upload flushed the engine](uploads-flush-the-engine.md)

## Range recovery

- [Gossip did not find a running survivor](gossip-misses-running-survivor.md)
- [An interrupted recovery of a merged range hides its remaining parts](interrupted-recovery-hides-merged-range.md)
- [A returning peer ignored a recovered disk](lost-peer-ignores-recovered-disk.md)
- [A restore that `range recover` lost left a split database without its old rows](lost-restore-deletes-old-rows.md)
- [nextval never ended after a recovery had lost its sequence's record](nextval-hangs-after-recovery.md)
- [Open blocks committed on reads that a recovery had discarded](open-block-survives-recovery.md)
- [A returning peer discards a recovery that no witness saw](peer-discards-unwitnessed-recovery.md)
- [A range that was recovered from before a merge got too few replicas](recovered-merged-range-is-not-replicated.md)
- [`range recover` deleted a database for another cluster's tombstone](recovery-applies-another-clusters-tombstone.md)
- [After `range recover`, snapshots and past states could not be read](recovery-breaks-extent-index.md)
- [`range recover` chose the survivor with the shorter log](recovery-chooses-shorter-log.md)
- [A recovery counted a node without a replica toward a majority](recovery-counts-removed-replica.md)
- [`range recover` discards the unsaved commits of a corrupt survivor](recovery-discards-corrupt-survivor.md)
- [The recovery of many ranges put the epoch ahead of the clock](recovery-epoch-ahead-of-the-clock.md)
- [A recovery missed a running node that gossip had not found](recovery-ignores-unknown-survivor.md)
- [A recovery lost the snapshots whose extents had been archived](recovery-loses-archived-extents.md)
- [A recovery lost the state of a listed snapshot](recovery-loses-listed-snapshot.md)
- [The backup kept rows that a recovery had discarded](recovery-misses-a-backup-gap.md)
- [A recovery refused the cluster's new store, and advised to use none](recovery-refuses-changed-store.md)
- [`range recover` issued versions and IDs twice](recovery-reissues-versions-and-ids.md)
- [After `range recover`, new columns and enum labels showed the values of lost ones](recovery-reuses-column-ids.md)
- [`range recover` revived a deleted database](recovery-revives-deleted-database.md)
- [`range recover` replaced a serving majority](recovery-trusts-one-side-of-a-partition.md)
- [A reused name hides a database that a recovery has lost](recreated-name-hides-lost-database.md)
- [A second deletion of a name misses a database that a recovery lost](repeated-deletion-after-recovery.md)
- [A restart suspended the ranges that were recovered from an old disk](restart-suspends-recovered-ranges.md)
- [`backup restore --timestamp` did not reach the last lost commit](restore-misses-last-lost-commit.md)
- [A second recovery from an older replica was deleted](second-recovery-has-lower-generation.md)
- [A second recovery continued below the versions of the first](second-recovery-has-lower-versions.md)
- [A second recovery of the system range issued node IDs again](second-recovery-reuses-ids.md)
- [A Raft snapshot deletes the only copy of a right side](snapshot-removes-only-copy-of-right-side.md)
- [Stale gossip let a returning node delete the only copy of a range](stale-gossip-removes-only-copy.md)
- [A returning node deleted the only copy of a left side](survivor-removes-only-copy-of-left-side.md)
- [A timestamp in the period that a recovery lost gave an older state](timestamp-in-lost-period-omits-commits.md)
- [A survivor from before a split replaced newer survivors](unsplit-survivor-replaces-newer-ranges.md)
- [`range recover` restored the survivor's outdated state](uploader-bypasses-recovery-fence.md)

## Replication, disks and placement

- [An address belonged to the node with the higher ID](address-belongs-to-the-higher-id.md)
- [The log checkpoint of an unreleased build counts as a copy](checksum-read-as-volume-id.md)
- [A commit waited without limit for a follower that acknowledged nothing](commit-waits-for-needed-snapshot.md)
- [A start on a full disk ended with a division by zero](compaction-during-failed-open.md)
- [A corrupt last copy stalls its node's compactions](corrupt-last-copy-stalls-compactions.md)
- [A damaged data directory started, voted or was wiped](damaged-data-directory-starts.md)
- [The drain of a node that was down never ended, or was forgotten](drain-of-a-down-node.md)
- [Elections timed out on slow disks](elections-time-out-on-slow-disks.md)
- [A follower that answered heartbeats counted as healthy, however far behind](follower-that-is-behind-counts-as-live.md)
- [An outdated disk version confirmed a restored volume](former-witness-confirms-old-disk.md)
- [History expired early after an idle node's restart](history-expires-by-a-jumping-clock.md)
- [An idle range stayed under-replicated after a restart](idle-range-stays-under-replicated.md)
- [A node joined the cluster of whichever address answered first](join-takes-the-first-cluster.md)
- [A replica beyond the retained log cannot repair the other two](lagging-replica-cannot-repair.md)
- [A message to a learner deleted the only copy of a right side](learner-deletes-unsplit-replica.md)
- [A move passed through four voters](move-passes-through-four-voters.md)
- [An old disk voted](old-disk-votes.md)
- [A patch deleted keys of a checkpoint](patch-deletes-keys-of-checkpoint.md)
- [A patch revived deleted keys](patch-revives-deleted-keys.md)
- [A degraded node's quarantine blocked a repair](quarantine-blocks-repair.md)
- [Quarantines discarded the readable copies of rows](quarantine-discards-readable-copies.md)
- [The crash test degraded one of its nodes](repeated-kills-degrade-the-test-node.md)
- [A snapshot with a large row never completed on a slow link](snapshot-of-a-large-row.md)
- [A snapshot outlasted the log, and was repeated forever](snapshot-outlasts-the-log.md)
- [A storage node never repaired the route of a split database](stale-route-outside-home.md)
- [Learners beside an unsplit replica blocked all repairs](stuck-learners-block-repairs.md)
- [Stalls that earlier runs on VMs left unexplained](unexplained-stalls-on-vms.md)
- [A node whose disk could not be read kept leading](unreadable-disk-keeps-leading.md)
- [A node with an old disk blocked repairs](withheld-node-blocks-repairs.md)
- [Writes during a split count for its left side](writes-during-a-split-count-for-the-left-side.md)

## Upgrades

- [Nodes of two protocols accepted each other](changed-protocol-kept-its-version.md)
- [`backup restore` omitted the snapshot of a restore in place](first-restore-after-upgrade-omits-snapshot.md)
- [A unique index admitted duplicates after a failed upgrade](invalid-index-admits-duplicates.md)
- [A schema could use new types before the upgrade was finalized](new-types-precede-finalization.md)
- [Copies from before the upgrade revived a deleted database](pre-upgrade-copies-revive-database.md)
- [A drop that b8828e1 had stored removed a live table](release-drops-live-table.md)
- [Identifiers that a release had reused or left unallocated](release-reuses-identifiers.md)
- [A rolled-back upgrade left a second chain in the store](rollback-of-an-upgrade-mixes-chains.md)
- [Passwords and sequences did not wait for an upgraded database's image](settings-precede-upgrade-image.md)
- [Objects with one index ID read and changed each other's data](shared-index-id-mixes-rows.md)
- [A join in a split database fails during a rolling upgrade](split-join-fails-during-upgrade.md)
- [An upgrade accepts an empty mount point as its store](upgrade-accepts-mount-point.md)
- [The upgrade from format 1 left wrong indexes and dependencies](upgrade-changes-indexes-and-views.md)
- [The base image that repairs a release's chain was optional](upgrade-image-is-deferred.md)
- [An idle database kept the stale sequence of b8828e1's backup](upgrade-keeps-stale-sequence-backup.md)

## Locks

- [Releasing an advisory lock ignored `statement_timeout`](advisory-release-ignores-statement-timeout.md)
- [An autocommit statement lost every deadlock with queue workers](autocommit-write-loses-every-deadlock.md)
- [A trigger caught the private lock timeout of its batch](batch-lock-timeout-caught-by-trigger.md)
- [A block without locks kept its snapshot for good](block-without-locks-keeps-old-snapshot.md)
- [A bulk insert behind an uncommitted duplicate got `55P03`](bulk-write-behind-duplicate-gets-55P03.md)
- [`COMMENT ON` waited for the writers of its table](comment-waits-for-writers.md)
- [A deferred trigger ignored `lock_timeout`](commit-ignores-lock-timeout.md)
- [Foreign keys were not verified again after a loss of locks](conditions-after-a-loss-of-locks.md)
- [A lock on the whole database stopped its advisory locks](database-lock-covers-advisory-locks.md)
- [Waits that PostgreSQL has ended with `55P03`](ddl-does-not-wait-for-idle-writer.md)
- [A deferred increment committed without its advisory lock](deferred-patch-skips-advisory-leases.md)
- [Escalated row locks hit the wrong transactions](escalated-row-locks.md)
- [A failed replay undid a session-level advisory lock](failed-replay-undoes-session-advisory-lock.md)
- [An implicit transaction got `40001` at Sync after a Flush](flushed-transaction-takes-no-locks.md)
- [`WHEN OTHERS` caught errors that PostgreSQL lacks](handler-catches-serializability-lock-timeout.md)
- [A handler caught the end of a wait that PostgreSQL lacks](handler-catches-serializability-wait.md)
- [Some implicit transactions neither locked nor ran again](implicit-transaction-neither-locks-nor-retries.md)
- [An insert left its lock to a later request](insert-without-its-lock.md)
- [`FOR KEY SHARE` did not protect unique columns](key-share-ignores-unique-columns.md)
- [Large DDL waited for the blocks of unrelated tables](large-commit-locks-unrelated-catalog-records.md)
- [A rolled-back write under an advisory lock failed the `COMMIT`](lease-check-after-rolled-back-write.md)
- [The remaining failures of a transaction block](limits-of-locking.md)
- [A lock wait across two splits counted as an outage](lock-wait-across-splits-gets-57P03.md)
- [A locking cursor returned rows that its transaction had changed](locking-cursor-returns-changed-rows.md)
- [Locking cursors skipped other rows than PostgreSQL's](locking-cursor-skips-sorted-rows.md)
- [A locking input of a join kept the rows that its statement had changed](locking-join-input-keeps-changed-rows.md)
- [A locking query returned the rows that its statement had written](locking-query-returns-own-writes.md)
- [A notification committed after its transaction had lost a lock](notification-commits-after-lock-loss.md)
- [A pipeline without writes gets `40001` at a row lock (open)](pipeline-fails-at-row-lock.md)
- [A read-only transaction refused a locking clause that locks nothing](read-only-refuses-lock-without-table.md)
- [A block read past an ACCESS EXCLUSIVE lock](read-passes-access-exclusive.md)
- [A reader that awaited an advisory lock got `40P01`](reader-is-advisory-deadlock-victim.md)
- [A block that only read got `40P01`](reading-block-is-deadlock-victim.md)
- [A row that failed the filter stayed locked](rejected-row-keeps-its-lock.md)
- [A row that the filter rejected stayed locked](rejected-row-stays-locked.md)
- [A released advisory lock still excluded others, unseen](released-advisory-lock-stays.md)
- [A replay acquired a revoked advisory lock again](replay-reacquires-revoked-advisory-lock.md)
- [A replay reported the lock error of an earlier statement](replay-reports-lock-error-of-earlier-statement.md)
- [A revoked advisory lock was granted again](revoked-advisory-lock-is-granted-again.md)
- [`SKIP LOCKED` and `NOWAIT` met the locks of their own session](row-locks-outlive-implicit-transaction.md)
- [Blocks that never idled lost their read locks](running-block-loses-read-locks.md)
- [A running routine recovered no lock after a crash](running-statement-recovers-no-lock.md)
- [Sequences ignored table locks and DDL](sequences-ignore-locks.md)
- [A busy shared advisory lock let other leases expire](shared-advisory-lock-starves-lease-renewal.md)
- [`SKIP LOCKED` missed a job that was acknowledged before its statement](skip-locked-reads-a-stale-snapshot.md)
- [A transaction relied on locks that it lacked](token-without-its-locks.md)
- [A former holder committed after releasing its revoked advisory lock](unlock-before-commit-skips-lease-check.md)

## Commits, retries and sequences

- [An autocommit `COPY` could get `40001`](autocommit-copy-not-retried.md)
- [A statement in a batch obeyed no timeout](batch-ignores-cancellation.md)
- [A batch without writes read before its statement had begun](batch-snapshot-precedes-member.md)
- [A deposed leader answered a block's update by key](blind-update-at-a-deposed-leader.md)
- [A block took no locks after a query that ends with `COMMIT`](block-outlives-its-committed-query.md)
- [A timeout during a replay lost its block](canceled-replay-loses-block.md)
- [`AND CHAIN` kept an access mode that PostgreSQL undoes](chain-keeps-read-only.md)
- [The first write after an idle period had an unknown outcome](commit-names-an-expired-version.md)
- [A commit omitted the conditions of dropped spans](commit-omits-conditions-of-dropped-spans.md)
- [A large read set forgot when a condition had held](condensed-reads-lose-their-version.md)
- [A deposed leader verified a foreign key](condition-checked-at-a-deposed-leader.md)
- [An insert succeeded in a newer state than its block had read](condition-newer-than-earlier-reads.md)
- [`COPY` committed at the end-of-data marker](copy-commits-at-end-marker.md)
- [A new leader let writes pass the locks that a crash had lost](crash-admits-conflicting-writes.md)
- [`currval` saw a whole batch of values](currval-sees-batched-values.md)
- [A deferred patch reordered sequence values](deferred-patch-reorders-sequence-values.md)
- [A statement failed after its commit](error-after-commit.md)
- [An error was sent unverified because of its code](error-class-skips-verification.md)
- [A failed insert takes the sequence values of its later rows](failed-insert-skips-sequence-values.md)
- [A failed replay ended its block without telling the client](failed-replay-ends-block.md)
- [A failed retry sent the results of statements that it had undone](failed-retry-keeps-undone-results.md)
- [A statement that could not be executed again failed after unrelated DDL](final-statement-fails-after-ddl.md)
- [A forwarded update got `40003` although its owner had the result](forwarded-reply-abandoned.md)
- [A retried `COMMIT` lost the writes of a `WITH HOLD` cursor](held-cursor-loses-writes-at-commit.md)
- [A hot-row statement reported an error that followed its unchecked violation](hot-row-error-follows-unchecked-insert.md)
- [An update of a hot row failed early in an outage](hot-row-statement-fails-early-in-outage.md)
- [An idle database skipped sequence values](idle-database-skips-sequence-values.md)
- [An implicit transaction kept a sequence value that was set back](implicit-transaction-keeps-reset-sequence-value.md)
- [A block that began after a final statement kept its snapshot, and took no locks](late-begin-keeps-implicit-transaction.md)
- [Late transaction modes were accepted](late-transaction-modes-were-accepted.md)
- [A long validation stopped all writes of its database](long-validation-holds-the-latch.md)
- [Blocks got `40P01` where a replay was possible](needless-loss-of-replay.md)
- [Libraries reported the commit of a block that was rolled back](nested-transaction-fails-silently.md)
- [A scan at an old snapshot discarded most of its work](old-snapshot-scan-discards-its-work.md)
- [A pipeline that restarted to take locks skipped sequence values](pipeline-restart-skips-sequence-values.md)
- [An error later in its pipeline undid `DISCARD ALL`](pipeline-undoes-discard-all.md)
- [A write was acknowledged although its postponed check never ran](postponed-check-skipped.md)
- [A read beside a deletion saw reclaimed rows](read-beside-deletion-gives-internal-error.md)
- [A read-only HTTP batch did not keep its schema](read-only-batch-without-snapshot.md)
- [`RELEASE` kept the read-only mode](release-keeps-read-only.md)
- [A replay drew other random values](replay-draws-new-random-values.md)
- [A replay omitted an error of Parse](replay-omits-error-of-parse.md)
- [A replay repeated outdated sequence values and clock readings](replay-repeats-outdated-values.md)
- [A replay repeated `statement_timestamp()` and the values after `setval`](replay-stores-outdated-order.md)
- [A sequence's `last_value` went back with its leader](reserved-values-survive-reelection.md)
- [A restart kept outdated sequence values](restart-keeps-outdated-sequence-values.md)
- [A retried statement ignored its own `statement_timeout`](retried-statement-has-no-timeout.md)
- [A routine's next transaction kept the state of the last](routine-transaction-keeps-mode.md)
- [A routine's write passed in a read-only transaction](routine-write-passes-read-only.md)
- [A subtransaction that had ended still affected its block](savepoint-leaves-effects-of-its-statements.md)
- [The second `CALL` of a pipeline could not commit](second-call-of-pipeline-cannot-commit.md)
- [Home did not learn of a sequence's changes in another range](sequence-outside-home.md)
- [A setval took effect twice](setval-applies-twice.md)
- [A speculative call left its `SET` clauses in effect](speculative-call-kept-settings.md)
- [`statement_timestamp()` changed within one query](statement-timestamp-changes-within-query.md)
- [A temporary table exempted a statement from the read-only check](temporary-table-skips-read-only-check.md)
- [`txid_current()` could repeat on one node](transaction-id-repeats-on-one-node.md)
- [`txid_current()` could repeat on two query nodes](transaction-id-repeats-on-two-nodes.md)
- [DDL on other tables starved long statements](unrelated-ddl-restarts-statements.md)
- [Validation compared with the latest value](validation-compares-with-the-latest-value.md)

## Budgets and isolation of tenants

- [Catalogs were charged to no account](catalogs-not-charged.md)
- [A change of leader throttled a database at a third of its budget](cold-scan-throttled.md)
- [`COMMIT` could fail for a lack of resources](commit-refused-for-resources.md)
- [A domain check used the values of an interrupted statement](evaluator-reused-after-panic.md)
- [One database could fill the disks of all replicas](full-disk-ends-all-replicas.md)
- [A wait during a handover counts as overload](handover-wait-counts-as-overload.md)
- [Rows of 14 MB exceeded a small node's memory, and delay neighbors](huge-rows-overload-storage-nodes.md)
- [Idle sessions kept old versions of a large catalog](idle-sessions-keep-old-catalogs.md)
- [An interrupt could leave a session inside a schema change](interrupt-inside-schema-change.md)
- [`54000` at `COMMIT`, and the exemptions from the storage ceiling](limits-at-commit.md)
- [Logins without a password exhausted a node's memory](login-holds-catalog-before-password.md)
- [A neighbor was refused for another database's memory](neighbor-refused-for-memory.md)
- [A limit's panic skipped a session's cleanup](panic-skips-session-cleanup.md)
- [The budget refused a pool's reset of a connection](pool-reset-is-throttled.md)
- [Reclaiming an incarnation expired other snapshots](reclaim-expires-neighbors-history.md)
- [Replies were held without a charge, on both node kinds](replies-held-without-a-charge.md)
- [The result of a resent update could be throttled](result-of-a-resent-patch-is-throttled.md)
- [Plans, settings and descriptions outlived their statements without a charge](retained-memory-not-charged.md)
- [A set function was refused for a column that it did not read](set-function-refused-for-unread-column.md)
- [A small statement of a large block escaped the storage budget](small-statement-of-large-block-unchecked.md)
- [An overloaded split database timed out instead of refusing](split-database-overload-not-refused.md)
- [A login from before a restore reset its database's limits](stale-login-resets-limits.md)
- [A throttled session could not release its advisory lock](throttle-refuses-advisory-unlock.md)
- [Messages that are never refused escaped the budget, and a long `COMMIT` did not](unrefused-messages-escape-budget.md)
- [Compiled patterns and JSON escapes exceeded their charges](unweighed-library-memory.md)
- [Writes were priced for three replicas](writes-priced-for-three-replicas.md)

## Protocols and the admin API

- [A dot segment in an admin path addressed another resource](admin-path-with-dot-segments.md)
- [HAProxy kept the connections of a failed query node](balancer-keeps-connections-of-failed-node.md)
- [A client that stopped reading got a corrupt row, or was never timed out](client-that-stops-reading.md)
- [`COMMIT` divided an HTTP batch](commit-inside-http-batch.md)
- [A deletion or restore took effect after a read had shown that it did not](delayed-lifecycle-request.md)
- [Describe and Flush made the next statement part of a longer transaction](describe-starts-transaction.md)
- [A prepared statement returned values under the wrong columns after DDL](described-portal-leaves-result-open.md)
- [A query node on the minority's side stayed healthy](health-check-accepts-a-minority.md)
- [A query node's health check never failed](health-check-ignores-storage-and-shutdown.md)
- [Invalid UTF-8 in an HTTP body was replaced](http-body-replaces-invalid-utf8.md)
- [`db check` failed on the app's own settings and expressions](index-check-uses-tenant-settings.md)
- [An unavailable isolated database raised no alert](isolated-database-has-no-alert.md)
- [The load balancer hid an HTTP client's disconnect](load-balancer-hides-http-disconnect.md)
- [A login that storage never answered got `XX000`](login-timeout-is-internal-error.md)
- [A notice is held while its statement waits for a lock (open)](notice-is-held-during-lock-wait.md)
- [Sessions of the operator login could not be listed or ended](operator-sessions-not-listed.md)
- [A prepared statement failed after a column was widened](parameter-types-inferred-again.md)
- [A portal survived `ROLLBACK TO` after a replay, and Sync](portal-outlives-its-scope.md)
- [A portal saw the writes between its Bind and its Execute](portal-starts-at-execute.md)
- [A second Describe reported a parameter type that the statement refused](second-description-reports-new-type.md)
- [Messages after a failed statement took effect](skipped-messages-take-effect.md)
- [A new database listed the statements of a deleted one with its name](statement-list-ignores-incarnation.md)
- [A prepared statement stores other values after a column changes its type](text-argument-changes-type-after-ddl.md)
- [A timeout discarded the notices before it](timeout-discards-notices.md)
- [`statement_timeout` covered only Execute](timer-covers-only-execute.md)
- [A statement prepared during a migration missed rows afterwards](type-from-open-migration-rounds-argument.md)
- [A JDBC call with an output parameter gave `42883`](void-parameter-counts-as-argument.md)
- [A WebSocket delayed the stop of its node](websocket-close-delays-stop.md)
- [A WebSocket's Close frame canceled nothing](websocket-close-frame-unread.md)

## Schema, roles and routines

- [`pg_trigger_depth()` did not count a referential action](cascade-lacks-trigger-depth.md)
- [A stored check omitted the cast of a domain](check-omits-domain-cast.md)
- [`CREATE TABLE AS` saw no variables or parameters](create-table-as-lacks-arguments.md)
- [Two schema changes succeed where PostgreSQL refuses them](ddl-accepts-more-than-postgres.md)
- [A default could not name its own table](default-cannot-name-its-table.md)
- [`currval` in an `INSERT` returned the ID of the previous row](defaults-evaluated-after-values.md)
- [A deferrable arbiter failed the whole statement](deferrable-arbiter-fails-early.md)
- [A deferrable constraint refused `ON CONFLICT DO NOTHING`](deferrable-constraint-refuses-do-nothing.md)
- [A definer's cursor runs its functions as the owner](definer-cursor-runs-as-owner.md)
- [A value of a domain was checked again](domain-expression-is-checked-again.md)
- [Foreign keys refused valid updates and deletes](foreign-keys-checked-in-other-order.md)
- [`CREATE FUNCTION` checked its body under the session's `search_path`](function-check-ignores-set-clause.md)
- [A function that DDL called discarded the statement, or lost its own DDL](function-discards-unfinished-ddl.md)
- [An SQL function's row lost fields](function-row-loses-fields.md)
- [A generated column could be read before it was computed](generated-column-is-read-early.md)
- [A trigger on a generated column missed an update](generated-column-trigger-skipped.md)
- [An interrupted `DECLARE ... WITH HOLD` gave `55000`](held-cursor-hides-its-interruption.md)
- [A `WITH HOLD` cursor called its volatile functions at `DECLARE`](held-cursor-runs-at-declare.md)
- [An index kept the old text of a renamed enum label](index-holds-enum-label.md)
- [An interval default ignored its column's fields](interval-default-ignores-modifier.md)
- [PL/pgSQL mishandled the end of a result](plpgsql-row-results-differ.md)
- [`DROP PROCEDURE` did not accept the types of output parameters](procedure-signature-omits-outputs.md)
- [A revocation was accepted and not recorded](revoke-is-not-recorded.md)
- [Functions of a table rewrite saw the half-copied table](rewrite-shows-unfinished-table.md)
- [A routine that was bound before DDL was cached under the new catalog](routine-cached-under-newer-catalog.md)
- [A block that had called a routine depended on the columns of every table](routine-call-uses-all-row-types.md)
- [A committing routine's cursor called its volatile functions at `OPEN`](routine-cursor-runs-at-open.md)
- [A row variable kept its type after `ALTER TABLE`](row-variable-keeps-old-type.md)
- [A `SCROLL` cursor ran at `DECLARE`](scroll-cursor-runs-at-declare.md)
- [A second update skipped a `NOT VALID` foreign key](second-update-skips-foreign-key.md)
- [A `security_barrier` view leaked hidden rows through errors](security-barrier-is-ignored.md)
- [The check of a set function's scan ignored `LIMIT`](set-function-check-reads-whole-range.md)
- [A `STABLE` call was reused behind a view, a `WITH` query or a nested subquery](stable-call-reused-behind-view.md)
- [A `STABLE` trigger function saw the writes of its statement](stable-trigger-sees-own-statement.md)
- [A view's `STABLE` column is computed once for all its uses](stable-view-column-runs-once.md)
- [A statement trigger fired after all levels of a cascade](statement-trigger-follows-whole-cascade.md)
- [A stored `IN` list lost its type](stored-in-list-loses-its-type.md)
- [A transition table held a whole cascade](transition-table-holds-whole-cascade.md)
- [An unchanged value skipped its domain check](unchanged-value-skips-domain-check.md)
- [A view over `JOIN ... USING` lost the cast of the merged column](view-loses-cast-of-using-column.md)
- [A view renamed the fields of a whole row](view-renames-fields-of-a-row.md)
- [A write through a view stored another default than PostgreSQL](view-takes-base-default.md)
- [A query over a volatile view was cached or inlined](volatility-lost-in-stored-text.md)

## Queries, writes and types

- [An aggregate over a correlated `WITH` query was refused](aggregate-over-correlated-common-table.md)
- [`ON CONFLICT` inferred an index on another expression](arbiter-matches-equal-constant.md)
- [`ON CONFLICT` missed indexes that PostgreSQL infers](arbiter-needs-values.md)
- [`ON CONFLICT` missed an index with a date literal](arbiter-with-date-literal.md)
- [An array could not be cast to `oidvector`](array-to-oidvector-is-refused.md)
- [Calls that differ in argument names counted as equal](calls-equal-despite-argument-names.md)
- [A column definition list did not convert a result](column-definition-list-does-not-convert.md)
- [A constant grouping key made other constants NULL](constant-grouping-key-nulls-other-constants.md)
- [`DISTINCT` compared values after their conversion](conversion-precedes-distinct.md)
- [`COPY` checked the encoding of fields instead of lines](copy-checks-encoding-by-field.md)
- [`COPY` stored values that PostgreSQL refuses](copy-stores-substitute-values.md)
- [A deduplication by `ctid` deleted other rows than in PostgreSQL](ctid-orders-by-key.md)
- [`ctid` did not change with its row](ctid-survives-update.md)
- [A rollback undefined a custom parameter](custom-parameter-undefined-after-rollback.md)
- [`DISTINCT ON` evaluated a volatile key twice](distinct-on-volatile-key-runs-twice.md)
- [A constant expression as a grouping key was refused](foldable-grouping-key-is-refused.md)
- [A group key can have an aggregate inside a set-returning call](group-key-accepts-aggregate.md)
- [`America/Havana` differs from the reference server](havana-zone-differs.md)
- [An interval's modifier reached the input function in the wrong cases](interval-modifier-reaches-input-function.md)
- [A join alias gave a row of NULLs](join-alias-gives-row-of-nulls.md)
- [A key that repeats a volatile aggregate, argument or subquery ran again](key-repeats-volatile-call.md)
- [A memoized call confused records of different types](memo-of-anonymous-records.md)
- [`NULLIF` widened its result](nullif-widens-its-result.md)
- [`oidvector` values are not ordered by length first](oidvector-order-ignores-length.md)
- [`to_char` accepted `NaN` under `TH`](ordinal-of-nan.md)
- [`'now'` in a prepared statement was read at each execution](prepared-literal-follows-the-clock.md)
- [`ts_rank` differed for a repeated prefix](rank-of-repeated-prefix.md)
- [Back references matched more than in PostgreSQL](regex-back-reference-matches.md)
- [A repeated empty group captured nothing](regex-repeats-empty-group.md)
- [A view with a constant key of `ROLLUP` changed its rows at an upgrade](repeated-constant-grouping-key.md)
- [`right` differed for the smallest integer](right-of-minimum-integer.md)
- [`to_char` accepted a Roman numeral beyond `integer`](roman-numeral-overflow.md)
- [A select list was not evaluated again when its set-returning function ended](select-list-omits-last-evaluation.md)
- [A set-returning SQL function computed rows that nobody read](set-function-computes-unread-rows.md)
- [A set function missed the rows that its caller had inserted](set-function-misses-callers-writes.md)
- [An SQL function inferred an arbiter from a parameter](sql-function-infers-arbiter-from-parameter.md)
- [A `STABLE` function ran once for all rows](stable-function-runs-once.md)
- [A row subquery ran for each column](stable-row-subquery-runs-per-column.md)
- [A statement kept values that depend on a changed setting](stable-value-outlives-setting.md)
- [A repeated subquery was refused in `GROUP BY` and `DISTINCT`](subqueries-never-equal.md)
- [`to_char` differed for an overflow under `V`](to-char-shift-overflow.md)
- [`jsonb_object_agg_unique` reported another error](unique-json-keys-error-order.md)
- [Four valid expressions gave another error than `0A000`](valid-expressions-reported-as-mistakes.md)
- [`ARRAY[...]::oidvector` started at subscript 0](vector-constructor-starts-at-zero.md)
- [A foreign key from `vector` to `halfvec` admitted orphans](vector-foreign-key-compares-bytes.md)
- [An import gave the owner the settings of a superuser](import-applies-superuser-settings.md)
- [A revoked token was valid again after a recovery](revoked-token-returns-after-recovery.md)
- [The rows of a volatile, correlated query were reused](volatile-correlated-rows-are-reused.md)
- [A volatile subquery ran once per column](volatile-expression-evaluated-per-part.md)
- [A volatile sort key was evaluated twice](volatile-sort-key-is-evaluated-twice.md)
- [An SQL function's whole-row result was taken as its first field](whole-row-result-taken-as-first-field.md)
