# A recovery undid a password change, a suspension and a delete protection

**Found by** an independent tester (a model).

**How it showed.** One node was down, the changes got 200, and the other two nodes were lost at once. After `range recover` the former password logged in again.

**Cause.** A change of the header was acknowledged like a commit, before its upload. A restore of the fleet could undo it likewise.

**Fix.** A request that sets a password, the read-only password, the suspension, the delete protection or the operator login waits until the store has the change, as a snapshot does.
If the store is unavailable, the change takes effect and the request gets 503.

**A failed attempt.** The end of a suspension waited too, which failed the steps after a recovery without a writable store (test/bugs/backup/timestamp_in_gap_returns_discarded_commits).
It revokes nothing, so it does not wait. Nor do the end of a protection and a first operator login.

**Not changed.** Budgets do not wait, so that they can be raised during an outage of the store.

**Cost.** One upload for each such request, which first includes the database's pending changes or base image, and 503 during an outage of the store.

**Tests.** `TestChangesOfAccessAreAcknowledgedAfterTheirUpload`, test/bugs/operations/recover_revives_replaced_password.

## Changes in SQL

**How it showed.** `ALTER ROLE` and `REVOKE` were acknowledged up to 10 s before their upload. If no survivor had one either, nothing showed its loss.

**Fix.** A schema change compares each changed object with its committed state (`Catalog.MayReduceAccess`). That covers roles, memberships, owners, privileges, row security, policies and the security options of views, whichever statement changes them.
Such a commit, and one that sets an existing role's password, waits for its upload through `AwaitBackup`, with a new field of cluster version 6. If home does not answer that, the client gets `40003`.

**Limit.** An unreachable store stops no commit, and a revocation is no exception. So the wait ends with success if the backup is failing (the expected failure test/bugs/backup/revocation_during_outage_precedes_upload).
A new body of a function or a view does not wait, even if it checks access. Nor do `DROP VIEW` and a function's `SECURITY INVOKER`.

**Cost.** One upload for each such transaction. The median `REVOKE` took 33 to 51 ms with a local MinIO, and 0.6 s with 60 ms for each request, against 2 to 6 ms for a `GRANT`.
The first after the store had fallen silent took 5.0 to 5.5 s, and the next ones wait 2 s, as below. Grants, and changes of objects that the same transaction has created, do not wait.

**Tests.** `TestOnlyReductionsOfAccessWaitForTheBackup`, internal/backup/required_upload_test.go, test/bugs/operations/recover_revives_role_password.

## Acknowledgments without a wait

An independent tester (a model) of the backup found them.

**A repetition.** After an unknown outcome, the repeated `REVOKE` changed nothing, and so did not wait for the first attempt's upload. Now each kind of statement that can reduce access
waits even without a change: for its commit, or in a transaction without writes for the last schema change. That costs one request if the backup has it. The first list of those kinds lacked `ALTER ROLE ... SET`. A repetition that fails, such as a second `DROP ROLE`, confirms no upload.

**A gap.** After `range recover`, `awaitBackup` had no forecast, and returned at once. It now waits for the image that ends the gap. As with any lag, the backup counts as failing 2 minutes after the commit, so a longer image still lets the wait end.

**A superseded upload.** One of 32 runs of the gap's case still lost its `REVOKE`, after a wait of 2.01 s. By the code, DDL that supersedes the gap's image counted as a failed upload, which ends the wait. It no longer does
(`TestCommitWaitsForTheRepetitionOfASupersededUpload`). That run's cause was not confirmed.

**A pause.** A storage node took its own pause for a stall of the store. Now only a stall after the commit ends the wait, and nothing does in its first 2 s. That is the cost of each reduction during an outage.

A pause during the wait still used up those 2 s. So the uploader now has a heartbeat, twice a second, and judges the store only from 2 s after a pause of over 2.5 s.
Any commit that waits for the backup can wait those 2 s longer. A request to the store that times out in a pause, after 10 s or more, still counts as its failure.

**Tests.** `TestOnlyReductionsOfAccessWaitForTheBackup`, `TestPauseOfTheProcessIsNoStallOfTheStore`, internal/backup/required_upload_test.go, and in test/bugs/backup, node_pause_ends_wait_of_revocation, repeated_role_setting_precedes_upload, revocation_after_node_pause_precedes_upload, repeated_revocation_precedes_upload and revocation_after_recovery_precedes_upload.

## An interrupted wait

**How it showed.** `statement_timeout` ended the wait of a `REVOKE` with success, and `backup restore` undid it. A cancel request took the same path.

**Fix.** The wait continues after `statement_timeout`, which does not cover a commit in PostgreSQL either. Every other cancellation ends it with `40003`; a repetition then waits for the upload.

**Rejected.** `40003` at the timeout too would fail a migration with a short timeout whenever the store is slow. So would `40003` for a failing store, throughout an outage.

**Cost.** Such a commit can exceed `statement_timeout` by its upload, up to 2 minutes. After the timeout, no cancellation or termination ends that wait.
With a timeout of 0.5 s, a `REVOKE` took 5.0 s when the store fell silent, and got `40003` after 11 s when its storage node stopped.

**Tests.** `TestCancellationConfirmsNoRequiredUpload`, test/bugs/backup/revocation_with_timeout_precedes_upload.

## Directly after the finalization

An independent tester (a model) of the operator's tools found it.

**Cause.** `upgrade finalize` returns up to a second before the other query nodes have the active version, and a `REVOKE` there did not wait meanwhile.

**Fix.** While its cached version is below 6, a query node fetches the settings from the system range after each such commit.

**Cost.** Before the finalization, one read of the system range for each reduction of access, or 1 s while that range is unavailable. The cached version decides then.

**Tests.** `TestRequiredUploadFollowsAFinalizationThatTheCacheLacks`, test/bugs/backup/revocation_after_finalization_precedes_upload.

## The owner's settings

An independent tester (a model) of the operator's tools found that `ALTER ROLE CURRENT_USER SET` did not wait for the owner.

**Cause.** The owner's settings are in the database's record, of which `MayReduceAccess` compared only the privileges.

**Fix.** It compares those settings too, at the cost of one upload for each change. `ALTER DATABASE ... SET` does not wait.

**Test.** `TestOnlyReductionsOfAccessWaitForTheBackup`.

## Open

A reduction that commits while the backup is failing is lost if the cluster is lost before the store returns. No code can store it meanwhile, so only the answer can change. These answers were considered, and none was built:

- **Refusing the statement.** Access would stay open throughout the outage, when its owner most needs to end it.
- **Waiting until the store returns, or `40003` after the commit.** The reduction takes effect, but every migration with a `REVOKE`, a policy or a change of owner hangs or fails throughout the outage.
  Its tool then repeats DDL that has committed, or marks the migration as broken. 063643c6 promises that commits continue, and programs rely on that.
- **A warning.** Drivers and migration tools rarely show one, and the reduction is lost all the same.

The loss needs a second failure during the outage, and loses every other commit of that time too. `restorable_through` shows when the backup has the reduction, and `BackupBehind` alerts meanwhile.
The admin API can give 503 in this situation because each of its requests can be repeated.

**Test.** test/bugs/backup/revocation_during_outage_precedes_upload.
