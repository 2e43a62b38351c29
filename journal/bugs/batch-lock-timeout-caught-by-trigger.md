# A trigger caught the private lock timeout of its batch

**Found by** an independent tester (a model) of clients' histories. A trigger with `EXCEPTION WHEN OTHERS` skipped its write for acknowledged updates of a
hot row, while another transaction held a row that it needed.

**Cause.** A batch limits each statement's lock waits to 100 ms, in order to run that statement alone. The limit was an ordinary `55P03`, which a routine can catch.

**Fix.** The batch's transaction returns an error that is not an SQL error, from every call that can wait.

**Cost.** None.

**Tests.** `TestTriggerCannotCatchTheLockTimeoutOfItsBatch`, test/bugs/history/hot_row_trigger_catches_batch_lock_timeout.
