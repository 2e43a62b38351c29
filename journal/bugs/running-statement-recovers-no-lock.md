# A running routine recovered no lock after a crash

**Found by** an independent tester (a model) of the core.

**How it showed.** A routine committed, claimed a job with `SKIP LOCKED`, and worked on it while the home leader was killed. Another worker claimed the same job, and the routine got `40001`.

**Cause.** [Heartbeats recover](crash-admits-conflicting-writes.md) a list of locks that was updated only when the session waited for its client. A routine never does. The locks of a block's running
statement were missing too.

**Fix.** Each storage operation and each rollback updates the list. It copies only the entries from the first changed one, so that a loop with an exception block does not rebuild it.

**Cost.** One uncontended mutex per operation of a block. A routine now keeps a second list of its locks, as a block does.

**Tests.** `TestRunningStatementRecoversOnlyTheLocksThatItHolds` in the simulation, and test/bugs/history/committing_routine_recovers_no_lock.
`TestLongLockWaitOutlastsLostLockTables` had ended only because its holder lost its lock. That holder now rolls back, and the test also requires the wait to last until then.
