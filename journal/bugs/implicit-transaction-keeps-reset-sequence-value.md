# An implicit transaction keeps a sequence value that was set back

**Found by** an independent tester (a model) of the fixes to sessions.

**How it showed.** Beside another client's `LOCK TABLE` and `setval(max(id))`, a later insert got the same value. It takes a pipeline that restarts at its Flush, or a leader's crash.

**Cause,** from reading the code. The table lock is released or lost, and only blocks verify their values afterwards (`recordSequenceValue`, `takeValues`).

**Open.** No fix has been tried.

**Tests,** expected to fail: test/bugs/clients/pipeline_restart_reuses_sequence_value and autocommit_keeps_sequence_value_after_failover.
