# A `READ ONLY` block got `42501` for a privilege that it did not need

**Found by** an independent tester (a model) of the [fix for revoked access](read-only-block-keeps-revoked-access.md), which had caused it.

**How it showed.** A view or a definer function failed after a migration had revoked the caller's direct access to its table.

**Cause.** The comparison with the latest catalog paired every role of the statement with every object of the block.

**Sibling.** The first `GRANT` or `REVOKE` on a function seemed to take `SELECT` on it from its owner.

**Fix.** A plan lists the role of each reference to a relation, and the transaction records those and the callers of functions. Only those pairs are compared, for the privileges that the object can have.
An object without a recorded role is still compared for all.

**Tests.** `TestReadOnlyBlockComparesOnlyTheAccessThatARoleHasUsed`, `TestFirstGrantOnAFunctionKeepsItsOwnersAccess` and test/bugs/roles/definer_function_fails_after_caller_loses_table.
