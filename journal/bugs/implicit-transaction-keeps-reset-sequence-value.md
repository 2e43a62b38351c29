# An implicit transaction kept a sequence value that was set back

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** Beside another client's `LOCK TABLE` and `setval(max(id))`, a later insert got the same value. It took a pipeline that restarts at its Flush, or a leader's crash.

**Cause.** The table lock was released or lost, and only blocks verified their values afterwards.

**Siblings.** A block compared its value with the sequence's state, which passes once the sequence has issued that value again. And a batch of hot-row updates kept the values that it had allocated
ahead through a rollback or a restart, which release their locks.

**Fix.** Each allocation returns the version of the sequence's last `setval`. Whoever reuses a value, or recovers its locks, requires the same version. A transaction without read locks sends the
token of its sequence locks with its commit, and recovers them if that is refused. Failing it at once was rejected, because a large `COPY` cannot run again.

**Cost.** After a loss of its locks, a transaction conflicts with any `setval` or `ALTER SEQUENCE` since its insert, even one that moved the sequence forward. A restart needs one request per reused allocation.

A value whose own transaction sets the sequence afterwards was [a later bug](own-setval-skips-value-check.md).

**Tests.** `TestValueOfAnInsertIsVerifiedAfterALossOfItsLock`, test/bugs/clients/pipeline_restart_reuses_sequence_value and autocommit_keeps_sequence_value_after_failover.
