# `WHEN OTHERS` caught errors that PostgreSQL lacks

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** With `lock_timeout` below 5 s, `WHEN OTHERS` caught `55P03` from a wait for an idle reader, and the block committed without that write.

**Cause.** Only the error after 5 s was marked as uncatchable. The coordinator did not know which kind of wait its timeout ended.

**Siblings.** A search of all catchable errors found the same silent skip for unsupported SQL (`0A000`), and for the limits of class `54` that PostgreSQL lacks, such as
that of a row's size.

**Fix.** Home tells whether a granted lock would make PostgreSQL wait too. Any other timeout, and those siblings, are marked as restrictions. `OTHERS` does not match them, as it does not
match `assert_failure` in PostgreSQL. A handler that names the condition does: it has a branch for that failure, and the retry loops of migrations depend on it.
`NOWAIT` is unchanged for the same reason. So are statements on roles and missing extensions, which PostgreSQL refuses too.

**Cost.** A routine that relied on `OTHERS` to skip unsupported SQL must name `feature_not_supported`. `OTHERS` does not catch an endless recursion (`54001`), or the timeout of a statement that is only queued behind another waiter, as it would in PostgreSQL.
A tester (a model) of the fix found that it also missed some of PostgreSQL's own `0A000` errors, which are now unmarked.

**Tests.** `TestOthersCatchesOnlyTheErrorsThatPostgreSQLHas`, test/bugs/clients/handler_catches_serializability_lock_timeout.
