# A `READ ONLY` block keeps revoked access

**Found by** an independent tester (a model).

**How it shows.** An open `READ ONLY` block ignores a later `REVOKE`, policy or end of a membership. PostgreSQL applies those to the block's next statement. The block sees only the rows of its snapshot, from before the change.

**Cause.** Privileges and policies are part of the catalog, which such a block keeps from its first query so that a dump outlives any DDL.

**Sibling.** A block that has only read and has lost its locks keeps its catalog too.

**Fix.** Each statement of such a block compares the access of its roles, and of the owners of its views and definer functions, with the latest catalog (`checkLatestAccess`). That covers the objects which the block has used so far.
If some is lost, it gets `42501` for a privilege or role, and `40001` for a policy. The owner's own statements are exempt, so its dump outlives any DDL.

**Gap,** from another tester (a model). An `INSERT` into a temporary table without `RETURNING` skipped the comparison, and so copied revoked rows. Each write of a block without stored writes now has it
(`TestReadOnlyBlockCopiesNoRevokedRows`, test/bugs/roles/read_only_block_copies_revoked_rows).

**Failed attempt.** A separate request for the latest schema doubled the round trips of a role's `READ ONLY` block. The statement's first read now carries the block's schema version, and is repeated without it if that is outdated.

**Cost.** After any DDL, each later statement of an open block needs one more request under a role. The refusal also reaches a `FETCH`, and a statement that does not use the revoked object itself.

**Tests.** `TestReadOnlyBlockObeysLaterReductionsOfAccess`, `TestBlockWithoutLocksObeysALaterRevocation`, `TestRefusedStatementSendsNoNoticeOfRevokedRows`, `TestOwnersReadOnlyBlockOutlivesReductionsOfAccess` and test/bugs/roles/read_only_block_keeps_revoked_access.

## Checks outside a query of a relation

**How it showed.** An independent tester (a model) found two uses that the comparison missed, as 063643c6 does: `pg_sequence_last_value`, and a call in a routine with `SET role`.
So did `currval`, `lastval`, `pg_sequences`, `LOCK TABLE`, a call before a routine's `RESET ROLE`, and a `SET role` clause after the end of that membership.

**Cause.** Only plans recorded an access, and only a plan with a relation recorded its role.

**Fix.** `Environment.CheckPrivilege` and `LOCK TABLE` record their access. Each access and each change of the role records that role.

**Cost.** After such a `REVOKE`, `pg_sequences` gives `42501`, where PostgreSQL shows a null `last_value`. Functions that only describe privileges, such as `has_table_privilege`, still read the block's catalog.

**Tests.** `TestReadOnlyBlockComparesAccessOutsideQueriesOfRelations`, and read_only_block_reads_revoked_sequence and read_only_block_calls_revoked_function_under_set_role in test/bugs/roles.
The same tester's function_calls_slow_down_after_many_roles is fixed too: the recorded pairs are sorted.

## Replaced functions and views

**How it showed.** An independent tester (a model) of the clients still got rows after `ALTER FUNCTION ... SECURITY INVOKER`, and after the replacement of a policy's function.
So it was after the replacement of a view, and after the end of a membership that a policy tests with `pg_has_role`. A block that used only a type missed the loss of `USAGE` on its schema.

**Cause.** The comparison listed the properties that reduce access, and ignored all others.

**Fix.** If a block has used a view, a definer function or a table with row security, each of its functions and views must be unchanged (`compareAccessRules`).
`HasSameCode` lists the harmless differences, so any other gives `40001`. So does a lost membership, if the block has read the catalog.

**Cost.** Such a block also gets `40001` after a replacement or drop that takes no access.

**Not compared.** A new object that hides a name in the body of a policy's function, and the schema of an extension's type or function.

**Tests.** `TestReadOnlyBlockComparesAccessRules` and test/bugs/roles/read_only_block_keeps_replaced_access_rules.

## Roles that a policy tests

**How it showed.** An independent tester (a model) of the access rules still got rows after the end of the login's membership or of an `ADMIN OPTION` that a policy tests, and after the rename of the block's role.
The previous fix had also made `pg_dump --role` fail with `40001` after a `BYPASSRLS` role lost any membership.

**Cause.** The comparison omitted the login, `ADMIN OPTION` and names. It took each table with row security as an access rule, even if no policy applied to the block's roles.

**Fix.** `pg_has_role` records its tests of the login and the current role, which `compareRoles` repeats under the latest catalog. That also compares the names of the block's roles. Only enforced policies count as rules.

**Cost.** A block that has used an access rule gets `40001` after the rename of one of its roles, or of the owner of a view or definer function that it has used.

**Tests.** `TestReadOnlyBlockComparesRolesAndRenames`, and read_only_block_ignores_role_change_behind_policy and dump_under_role_fails_after_drop_of_role in test/bugs/roles.

## Dropped columns and repeated tests

**How it showed.** An independent tester (a model) read a revoked column once it was also dropped. After unrelated DDL, each query of a block that had tested 900 memberships took 1.1 s of CPU time.

**Cause.** `LosesReadPrivilege` skipped dropped columns. `compareRoles` repeated every test for each query.

**Fix.** The exemption of dropped columns is deleted. The tests are repeated only if a role may have lost access, and only for a new catalog or after a new test.

**Cost.** The drop of a granted column [gives `42501`](read-only-block-fails-after-policy-comment.md#open). The first query after a role's change still repeats all tests.

**Tests.** `TestReadOnlyBlockComparesRolesAndRenames`, and read_only_block_reads_revoked_column_after_drop and read_only_block_repeats_membership_tests_per_query in test/bugs/roles.

## Open

A block still gets rows after a `REVOKE` if its policy tests a privilege other than `SELECT`, or a third role's membership (test/bugs/roles/read_only_block_ignores_privilege_that_policy_tests).
No fix was attempted. It must record and repeat each such test, whose number the rows determine, within a bound on memory.

A block can still name a type after the loss of `USAGE` on its schema (test/bugs/roles/read_only_block_names_type_of_revoked_schema). `pg_type` and `pg_enum` show that type to every role anyway.
A comparison of the schema of each used type is deleted, because it gave `42501` where only a view or a definer function had named the type. A fix must record which role resolves each name.

A block still gets rows after a new policy whose text reuses the name of a renamed enum label or column (test/bugs/roles/read_only_block_ignores_policy_with_reused_name). An independent tester (a model) found it, also on 063643c6.
`isSameStoredText` compares names, and accepts the old or the new one for each token. 95753049 refused both variants, and also every harmless rename. No fix was attempted: it must compare the objects that the texts resolve to.
