# A statement that could not be executed again failed after unrelated DDL

**Found by** an independent tester (a model) of the clients.

**How it showed.** A procedure that commits in batches got `40001` midway when another session created a table. So did a `FETCH`, or the Execute of a suspended portal, during which such DDL committed.

**Cause.** Only a statement that had streamed rows, a restarted one and `COPY` adopted a newer catalog in place.

**Fix.** A routine does so from its first `COMMIT` or `ROLLBACK`, and a fetch from its start. That first `COMMIT` verifies the catalog if no request has, while a restart is still possible.
An error of class `42` or `3F000` becomes `40001` if its verification adopts a catalog, which may have the missing object.

**Cost.** One round trip for a routine that commits before it has contacted storage.

**Tests.** `TestStatementWithoutRetryOutlivesUnrelatedDDL`, `TestCommittingRoutineSeesAcknowledgedDDL`, `TestCommittingRoutineReportsNoExistingTableAsMissing`,
test/bugs/clients/committing_routine_fails_after_unrelated_ddl and fetch_fails_during_unrelated_ddl.

## DDL on the routine's own tables

**How it showed.** The routine got `40001` after `ADD COLUMN` on its table, and `CREATE INDEX` got `40001` beside it.

**Cause.** A statement was planned before storage reported the change, and only a client's whole statement can restart. An insert took its table lock only with a later request, which could deadlock with `CREATE INDEX`. The victim is the transaction that can run again.

**Fix.** After the first `COMMIT`, a statement first locks the tables that its transaction has not used, adopts the catalog, and is planned again if that has changed (`LockRoutineTables`).

**Cost.** One round trip for each such statement.

**Tests.** `TestCommittingRoutineFollowsDDLOnItsTables`, `TestCommittingRoutineLocksTheTableOfAnInsert`, test/bugs/clients/committing_routine_fails_after_ddl_on_its_table and create_index_fails_beside_committing_routine.

**Regression,** from another tester (a model). A routine that caught an insert's error then got `40001` after any DDL. A caught error depends on the whole catalog, whose lock waited for a later request.
A constraint violation no longer has that dependency. After any other error, a transaction with a table lock sends that lock at once, so DDL waits for it. DDL between the two locks still gives `40001`.
The tests are `TestCommittingRoutineOutlivesUnrelatedDDLAfterACaughtViolation`, `TestCommittingRoutineOutlivesUnrelatedDDLAfterACaughtDataError` and test/bugs/clients/committing_routine_with_caught_error_fails_after_ddl.

## `LOCK TABLE` and unused roles

**How it showed.** An independent tester (a model) of the clients got `40001` midway from a routine whose batches start with `LOCK TABLE`, after DDL on that table. So did the owner's routine after a change of a role that it never uses.

**Cause.** `LOCK TABLE` has no plan, so its table counted as used before the catalog was adopted. Every role counted as used.

**Fix.** `LOCK TABLE` first takes its lock, adopts the catalog and resolves the name again (`resolveTableToLock`).

**Failed attempt.** A routine that had used only the owner also adopted a change of another role. It missed the owner of a definer function that uses no relation, so it could commit that role's former name
beside the rows of the renaming transaction. Another tester (a model) found that wrong answer, and the exemption is deleted: every role counts as used.

**Cost.** Up to one more round trip for each such `LOCK TABLE`. A lock on a view still gets `40001`.

**Tests.** `TestCommittingRoutineFollowsDDLOnItsTables`, `TestCommittingRoutineLocksTheTableThatHasReplacedAnother`, `TestCommittingRoutineAdoptsNoChangeOfARole`,
and committing_routine_fails_at_lock_table_after_ddl and committing_routine_keeps_changed_role_of_definer in test/bugs/clients.

## Open

A transaction of the routine that starts with DDL has edited the catalog before its first request, and cannot adopt another. Other DDL since the routine's `COMMIT` gives `40001`
(test/bugs/clients/committing_routine_with_ddl_fails_after_ddl, which is expected to fail). So does DDL in a read-only transaction of the routine, or on a function that its next statement calls.
The error is explicit, and the routine's earlier commits stay.

An independent tester (a model) found that a caught error outside class 23 now makes unrelated DDL wait for the routine's transaction, because it locks the whole catalog. That stays in place of the earlier `40001`.
The expected failure is test/bugs/clients/caught_error_of_committing_routine_blocks_unrelated_ddl.
An exemption of class 22 was considered and not implemented. Planning can raise such an error from the catalog, as for an unknown label of an enum, before it has registered any object.
The routine could then commit after DDL that removes the error. A fix must first make each failed planning depend on the whole catalog.

A block has the same dependency after such an error and `ROLLBACK TO`, so its next statement waits for any uncommitted DDL (test/bugs/clients/block_awaits_unrelated_ddl_after_error).

A change of any existing role or of its members gives the routine `40001` (test/bugs/clients/committing_routine_fails_after_grant_of_unused_role). A fix must first record every use of a role.
