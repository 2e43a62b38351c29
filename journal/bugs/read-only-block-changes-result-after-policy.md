# A `READ ONLY` block changed its result after a new policy

**Found by** an independent tester (a model) of the [fix for revoked access](read-only-block-keeps-revoked-access.md), which had caused it.

**How it showed.** A role's block counted five rows, and then two, because another session had added a policy. PostgreSQL makes the policy wait.

**Cause.** The statement ran again under the latest catalog, although an earlier one had read the table under the old one.

**Fix.** The block keeps its catalog, and gets `40001` or `42501`, if an earlier statement has read the catalog, or a table with row security whose record or roles have changed (`mayChangeResults`).

**Cost.** That error also reaches some blocks whose results would have stayed equal.

**Tests.** `TestReadOnlyBlockFollowsAPolicyOnlyIfEarlierResultsHold` and test/bugs/roles/read_only_block_changes_result_after_policy. One row of `TestReadOnlyBlockObeysLaterReductionsOfAccess` had expected the changed result.
