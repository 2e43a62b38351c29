# A `READ ONLY` block got `40001` after a comment on a policy

**Found by** an independent tester (a model) of the clients. The [fix for revoked access](read-only-block-keeps-revoked-access.md) had caused it.

**How it showed.** A role's block got `40001` after `COMMENT ON POLICY`, or a rename of a column, table or function that a policy names.

**Cause.** The comparison covered the whole policy, and a rename rewrites its stored text.

**Fix.** `MayLoseRows` compares the policy's identity, kind, dependencies and `USING` text. Two texts are equal if their tokens differ only by renames of those dependencies (`isSameStoredText`).

**Cost.** None measured. A rename that changes more tokens, such as that of an enum's label, still gives `40001`.

**Tests.** `TestReadOnlyBlockComparesAccessRules` and test/bugs/roles/read_only_block_gets_40001_after_policy_comment.
