# The validation of a two-phase commit blocks all writers

**Found by** an independent tester (a model).

**How it shows.** One report statement stops every write of its database, also to unrelated tables, for as long as its commit validates its reads.

**Cause.** A two-phase commit took its version before it validated, which holds back the resolved version of the change log. The backup's rule then counts the backlog
as unlimited ([cost](../backup-lag.md#cost)), and no commit of the database is exempt.

**Fix.** A commit whose reads took over 1 s first locks and validates them (`internal/kvclient/long_validation.go`). It then has nothing to validate at its version.

**Regression.** The request for those locks terminated a block that had idled for 30 s after a write. It is now marked as speculative, so home spares idle holders and ends the wait after 1 s.
Older nodes ignore that field, so the fix needs cluster version 6.

**Cost.** Two more round trips. A write that would have made such a commit fail now waits for it.

**Tests.** `TestLongValidationOfTwoPhaseCommitPrecedesItsVersion`, `TestSpeculativeRequestEndsAndSparesAnIdleHolder`, and test/bugs/backup/two_phase_validation_blocks_writers. The cluster simulation takes this path for every validation in a third of its seeds.

## Open

If the read locks are not granted within 1 s, the commit validates at its version as before. That takes a block with an uncommitted write of a row that the statement has read. Waiting longer would fail the statement
with `55P03` behind an idle block, where it can commit first. The Go test checks that it commits.

A change of leadership aborts such a validation, and the next one repeats all reads. A statement of 2 s beside an idle block twice took over 150 s, once on 063643c6, although nothing that it had read changed.
Two traces showed validations of 14 s that ended in an abort. That the validation's own load moves the leadership is presumed.
