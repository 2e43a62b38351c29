# An advisory lock call runs after a failed `INSERT`

**Found by** an independent tester (a model).

**How it showed.** A routine continues after a failed INSERT, and its later session-level advisory lock calls take effect.

**Cause.** Key violations are conditions that storage verifies later, and a routine without a handler does not wait for the result. `AdvisoryLocks.Acquire`, `Release`
and `ReleaseAll` do not call `r.Verifier.Check()` before their non-transactional effect, unlike `storageTxn.SetSequence` in `sequence.go`.

**Fix.** While conditions are pending, a session-level call verifies them first. A transaction-level call does so only before it waits, because the failure releases its lock.

**Cost.** One more request for a session-level call that follows an unverified write.

**Tests.** `TestSQL/session/advisory_after_violation`, `TestFailedInsertDoesNotWaitForAdvisoryLock`, test/bugs/sql/advisory_call_runs_after_failed_insert.
