# A `READ ONLY` block applied a later policy to its snapshot

**Found by** two independent testers (models) of the [fix for revoked access](read-only-block-keeps-revoked-access.md), which had caused it.

**How it showed.** A role's block counted five rows, and then two, because another session had added a policy. PostgreSQL makes the policy wait.
After a transaction that changed both the rows and the policy, a block returned a row that its role could see in no committed state.

**Cause.** After a loss of access, the statement ran again under the latest catalog, at the old snapshot.

**Failed attempt.** Refusing that only if an earlier statement had read the table left the second symptom.

**Fix.** That restart is deleted. The block keeps its catalog, and gets `40001` or `42501`.

**Cost.** A block whose first read of a table follows a new policy gets `40001`, where PostgreSQL applies the policy. After a `REVOKE` on a table that it has read, its statements on other tables get `42501` too.

**Tests.** `TestReadOnlyBlockAppliesNoLaterPolicyToItsSnapshot`, test/bugs/roles/read_only_block_changes_result_after_policy and test/bugs/history/read_only_block_applies_new_policy_to_old_rows.
Two rows of that Go test, one of `TestReadOnlyBlockObeysLaterReductionsOfAccess` and one variant of test/bugs/roles/read_only_block_keeps_revoked_access had expected the restart's result.
