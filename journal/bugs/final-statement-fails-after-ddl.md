# A statement that could not be executed again failed after unrelated DDL

**Found by** an independent tester (a model) of the clients.

**How it showed.** A procedure that commits in batches got `40001` midway when another session created a table. So did a `FETCH`, or the Execute of a suspended portal, during which such DDL committed.

**Cause.** Only a statement that had streamed rows, a restarted one and `COPY` adopted a newer catalog in place.

**Fix.** A routine does so from its first `COMMIT` or `ROLLBACK`, and a fetch from its start. That first `COMMIT` verifies the catalog if no request has, while a restart is still possible.
An error of class `42` or `3F000` becomes `40001` if its verification adopts a catalog, which may have the missing object.

**Cost.** One round trip for a routine that commits before it has contacted storage.

**Tests.** `TestStatementWithoutRetryOutlivesUnrelatedDDL`, `TestCommittingRoutineSeesAcknowledgedDDL`, `TestCommittingRoutineReportsNoExistingTableAsMissing`,
test/bugs/clients/committing_routine_fails_after_unrelated_ddl and fetch_fails_during_unrelated_ddl.

## Open

| Expected failure in test/bugs/clients | Cause |
| --- | --- |
| committing_routine_fails_after_ddl_on_its_table | A statement of the routine is planned before storage reports the change, and only a client's whole statement can restart. Fetching the catalog at `COMMIT` would not help, because the DDL waits for that `COMMIT`. Any DDL has this effect on a transaction of the routine that runs DDL, reads the catalog or has caught an error. |
| create_index_fails_beside_committing_routine | Not confirmed. A deadlock's victim is the transaction that can run again, so the DDL may lose to each of the routine's transactions until its 100 attempts end. |

No fix was built for either. Both give an explicit error, and keep the routine's earlier commits.
