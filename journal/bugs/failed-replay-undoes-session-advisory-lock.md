# A failed replay undid a session-level advisory lock

**Found by** an independent tester (a model) of the core.

**How it showed.** In one query of a block, `pg_try_advisory_lock` returned true and the next statement got `40001`. The lock was then free. After `pg_advisory_unlock` it stayed held.

**Cause.** A restart returns the session to the start of the unit. If it then fails, the client gets the unit's original output. `currval` and `lastval` were undone in the same way.

**Fix.** A failed restart restores the session-level locks and the sequence state of that output. If an intermediate retry has freed one of those locks,
the unit's first statement gets the error instead; no test reaches that branch.

**Tests.** `TestFailedReplayKeepsSessionStateOfSentResults`, and test/bugs/history/failed_replay_undoes_session_advisory_lock.
