# A handler caught the end of a wait that PostgreSQL lacks

**Found by** an independent tester (a model) of clients' histories, by reading. Behind an idle block, `EXCEPTION WHEN OTHERS` caught the `55P03` that follows 5 s, and the routine
committed without its write.

**Cause.** The error had the code of a lock timeout, which a routine may catch because its session has asked for one.

**Fix.** The error names its origin in the field `Routine`, and no handler catches it.

**Cost.** None.

**Tests.** `TestRoutineCannotCatchTheEndOfAWaitThatPostgreSQLLacks`.
