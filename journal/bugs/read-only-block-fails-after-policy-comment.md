# A `READ ONLY` block got `40001` after a comment on a policy

**Found by** an independent tester (a model) of the clients. The [fix for revoked access](read-only-block-keeps-revoked-access.md) had caused it.

**How it showed.** A role's block got `40001` after `COMMENT ON POLICY`, or a rename of a column, table or function that a policy names.

**Cause.** The comparison covered the whole policy, and a rename rewrites its stored text.

**Fix.** `MayLoseRows` compares the policy's kind, dependencies and `USING` text. Two texts are equal if their tokens differ only by renames of those dependencies (`isSameStoredText`).

**Cost.** None measured.

**Tests.** `TestReadOnlyBlockComparesAccessRules` and test/bugs/roles/read_only_block_gets_40001_after_policy_comment.

## Other harmless DDL

**How it showed.** An independent tester (a model) of the access rules got `40001` after the rename of a column that a view or a policy's subquery selects, and `42501` after the drop of a granted column.

**Cause.** The rename adds an alias to the stored text. A dropped column counted as a lost privilege.

**Fix.** `isSameStoredText` skips an alias that only keeps the name of a renamed column. A policy that is dropped and created again with the same text is equivalent too.

**Failed attempt.** Skipping dropped columns let a block read a column that was revoked and then dropped.

**Tests.** `TestReadOnlyBlockComparesRolesAndRenames` and test/bugs/roles/read_only_block_fails_after_harmless_ddl.

## Open

Three changes still give `40001` (test/bugs/roles/read_only_block_fails_after_equivalent_access_rule). Each exemption was considered and not implemented, because it could return hidden rows:

- The rename of an enum's label. The tokens do not show a literal's type.
- The rename of an overloaded function. Another overload can take over a call from a function's body.
- A `WITH CHECK` with other dependencies. A policy has one list of them, and an equal `USING` text can denote other objects.

Another tester (a model) found two more (test/bugs/roles/read_only_block_fails_though_access_is_unchanged). They stay for the same reason:

- The rename of a column in a view's `JOIN ... USING`, which restructures the stored text.
- The loss of an unused membership, once the block has read the catalog. A rule can test memberships through `pg_auth_members` or a privilege function.

The drop of a column that was granted to the role gives `42501` (test/bugs/roles/read_only_block_fails_after_drop_of_granted_column). The latest catalog does not show whether a `REVOKE` preceded the drop, and the block does not record which columns it reads.
