# An advisory lock call runs after a failed `INSERT`

**Found by** an independent tester (a model).

**How it shows.** A routine continues after a failed INSERT, and its later session-level advisory lock calls take effect.

**Cause,** as read in the code. Key violations are conditions that storage verifies later, and a routine without a handler does not wait for the result. `AdvisoryLocks.Acquire`, `Release`
and `ReleaseAll` do not call `r.Verifier.Check()` before their non-transactional effect, unlike `storageTxn.SetSequence` in `sequence.go`.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/advisory_call_runs_after_failed_insert.
