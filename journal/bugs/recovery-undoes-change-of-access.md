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

## Open

`ALTER ROLE` and `REVOKE` are commits of SQL, and are acknowledged up to 10 s before their upload. If no survivor has one either, nothing shows its loss, so a recovery cannot name it.
A fix must make such a commit wait for the store. That adds an upload to each such statement of a migration, and needs an answer during an outage, which stops no commit today. It has not been tried.
The expected failure is test/bugs/operations/recover_revives_role_password.
